# Decoding without the model gave a scaled mean

**Found** by reading. `decode_round`, `decode` and Python's `decode_sum` took no model, or took none by default. After a round whose model had its own clip norm, they returned floats that were off by the ratio of the two norms, without an error.
The trainer, the command line, the phones and Python's `decode` passed the outcome's model, and were right.

**Fix.** The model is a required argument: Rust has only `decode_for_model`. A sum does not show its scale, so no check could have replaced the argument. An error for every schema with a `clip_norm` would have moved the same failure from the compiler to run time.

**Cost.** Programs of release 0.4.0 that decode a bare sum change one line.
