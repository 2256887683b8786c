# On Linux, a Swift phone hung after status 401

**Found by.** A model-run test of the apps, which noted it as a suspicion.

**Symptom.** A URL answered 401 with `WWW-Authenticate: Basic`, as a password-protected proxy does. The job never ended, and no timeout applied. A 401 without that header, or with `Bearer`, was reported.

**Cause.** Foundation for Linux raises an authentication challenge then, and its default handling never completes a task that has no credential.

**Fix.** On Linux both session delegates pass the reply to the library at the challenge, and abandon the task, whose memory is not freed. Apple's default handling is unchanged, and was not run.

**A wrong guess.** The first fix cancelled the challenge, and Foundation crashed in three of five runs. It did so without the cancellation too: the test's server replied before it had read the request's body. That crash is inside Foundation for Linux, and no delegate can prevent it.

**Test.** `swift_phones_report_a_request_for_a_password`.
