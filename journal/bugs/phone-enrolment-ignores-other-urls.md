# A phone ended its enrolment at the first URL that refused it

**Found by.** A model-run review of the mobile binding, and a model-run test with Kotlin phones.

**Symptom.** With two enrolment URLs, about half of the attempts failed if one answered 403 or 404, or had a retired key. The Rust client asked the other.

**Cause.** Every 403 was final. Other errors counted against the retry state of the aggregators' URLs, so one invalid reply ended the transfer of a phone with one such URL.

**Fix.** A final error, or a credential whose issuer the latest chain lacks, excludes only its enrolment URL. The transfer ends once all are excluded, with `InvalidCredential` if one answered 403.

**Cost.** A wrong token is sent to each URL once.

**Test.** `an_enrolment_ends_only_after_every_url_has_refused_it` and `an_enrolment_asks_another_url_after_a_credential_of_a_foreign_or_retired_key`.
