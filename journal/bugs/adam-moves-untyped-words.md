# FedAdam moved the rows of words that no device had typed

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** Each of 1,000 devices changed 200 rows from a Zipf distribution, in an embedding of 20,000 by 100. The 8,894 untouched rows moved by 91% of the learning rate.

**Cause.** The removal of the rounding error judged a whole tensor. The rare words' means were near the error, so the tensor was not sparse, and kept its error.

**Fix.** Each [row](../rounding-error-under-adam.md#rows) of such a tensor is also tested alone.
**Still open:** untouched floats in a vector, or within a row, beside many changes near the error. [No rule](../rounding-error-under-adam.md#what-no-rule-can-do) both keeps those and applies the changes. [Flower's own optimizers](flower-adam-moves-untouched-weights.md) get the mean with its error.

**Cost.** A row whose change is below one deviation of the error moves only once that change has added up.

**Test.** `a_row_that_no_member_has_changed_stays_beside_rows_near_the_error` in `onesum-training`, and the expected failure after it.
