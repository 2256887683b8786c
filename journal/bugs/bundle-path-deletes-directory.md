# A path through a missing directory deleted other files

A model-run test of the clients found it.

**How it showed.** `onesum result --output results/../devices` replaced `devices` with a bundle if `results` did not exist yet.

**Cause.** The check took `ENOENT` for an empty destination. The write then created the parents, after which the path named an existing directory.

**Fix.** The parents are created before the check.

**Test.** `a_path_through_a_missing_directory_replaces_no_other_files` fails without the fix.

**Cost.** Such a refusal comes only after the download, and leaves the empty parent behind.
