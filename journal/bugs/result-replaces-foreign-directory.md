# `onesum result` replaced an unrelated `bundle.json`

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** `--output` named a directory whose only file was another program's `bundle.json`. The file was deleted.

**Cause.** A directory counted as an older bundle by the names of its entries alone.

**Fix.** Every entry must be a regular file with a bundle's name, and the manifest and the outcome must decode.

**Cost.** A bundle in which one of those two files is damaged must be deleted by hand.

**Test.** `files_that_only_have_a_bundle_s_names_are_never_replaced`.
