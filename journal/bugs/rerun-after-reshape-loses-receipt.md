# After a reshape, a repeated `onesum submit` recovered no receipt

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** An upload to the last round with 5 values was saved, and its reply was lost. The repeated command said that the task's dimension is 7.

**Cause.** The command read the file only under the open round's spec. After a reshape that kept the shapes, it encoded the tensors with the new schema, so the receipt was not theirs.

**Fix.** If that spec refuses the file, or the task is retired, the command reads it under the other specs. After `UpdateReused` without a receipt, it encodes the file for that round.

**Cost.** None.

**Test.** `test_a_repeated_submit_gets_its_receipt_after_a_reshape_and_a_retirement`.
