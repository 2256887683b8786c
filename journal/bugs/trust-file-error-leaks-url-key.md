# A syntax error quoted the URL key

**Found by.** A model-run test of the security promises.

**Symptom.** With a trust file whose line breaks had become spaces, clients and nodes printed the URL key.

**Cause.** The `toml` crate's error quotes the line, and its `Debug` form holds the whole input.

**Fix.** The error is reduced to its position, message and field when it is created. Config files name their secrets only by path, so their errors
still quote the line.

**Test.** `a_syntax_error_names_its_position_but_not_the_url_key` failed before the fix.

**Cost.** `TrustError::Invalid` holds a string.
