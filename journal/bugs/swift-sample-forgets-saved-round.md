# A Swift phone that was killed while it awaited its result never verified it

**Found by.** A model-run test of the clients.

**Symptom.** The next launch sent no request for that round, and its files stayed for good.

**Cause.** `resumePendingUploads` resumed no saved upload, and the requests of an ordinary session end with the process.

**Fix.** With `includingSaved`, it reports each saved upload again, and the sample then downloads the result. That is not the default, since a launch can race a background request that has just ended, and an existing app would apply the result twice.
The sample checks for that, and keeps the files of only eight rounds.

**Cost.** None.

**Test.** `swift_phones_join_a_published_round` kills one phone after its receipt. The script that first showed it passed, with and without its control.
