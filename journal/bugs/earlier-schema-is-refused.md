# A schema of the first build of 0.3.0 no longer opened

**Found by.** A model-run test of the deployment procedures.

**Symptom.** The task's own file gave "the schema has no noise_multiplier". With that key added, its digest was no longer the task's.

**Cause.** Noise and metrics were added to the file and to the digest under the same format version 2.

**Fix.** Both builds have pinned digests under version 2, so a new number cannot separate them, but the key does: one build refused `noise_multiplier`, and the other required it.
A file without it has the earlier digest, and is written back without it. The encoding of values never changed. A new task still must state its noise, which `init` now checks instead of the
parser. A schema with the key, used with such a task, gets an error that says to omit it.

**Test.** `a_schema_of_each_build_of_release_0_3_matches_its_task_and_decodes_the_same_mean` failed before the fix.

**Cost.** None. A device cannot lose its noise by omitting the key, since the digest would not be its task's.
