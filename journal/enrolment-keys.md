# Rotating the enrolment key

## The problem

The enrolment key was part of every roster, but no link could change it. Its loss or theft ended the task.
A fleet cannot get new credentials at one instant, and a retirement in the middle of a round must not void that round's receipts.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a verifier finds the issuer | It tries each of at most two keys | A key id in the credential would change the entry's 240 bytes, and every stored credential |
| Which keys admit an upload | Those of the latest link | Those of every link of the round: a stolen key would then work for eight more rounds |
| Which keys pass an audit | Those of every link under which a batch of the round is valid | Those of the outcome's link: a retirement would then make an honest round fail its audit |
| How a device renews | It enrols its public key again, and gets a new id | A credential with the old id would need a second command and proof of the old credential; revocations would carry over |

With two candidate keys, signatures are verified one by one instead of in batches. That cost was not measured. It lasts for the overlap and eight more rounds.

A client used to refuse a foreign credential without any request. It now fetches the chain first, since its trust file cannot know a later key.
