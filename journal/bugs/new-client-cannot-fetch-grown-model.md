# A new client could not fetch the model of a task that had grown

**Found by.** A model-run test of the clients.

**How it showed.** After a reshape from 8 to 1,500,000 floats, a client whose first call was `fetch_model` always failed with "the reply exceeds its limit".

**Cause.** The limit came from the specs that the client knew, and that error did not make it fetch them.

**Fix.** After that error it fetches the specs, and repeats the download if the limit has grown.

**Cost.** The first download is wasted up to the old limit, at each URL.

**Test.** `a_new_client_fetches_the_model_of_a_task_that_has_grown`.
