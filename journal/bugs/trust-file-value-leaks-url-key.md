# An error quoted a mistyped URL key

**Found by.** A model-run test of [an earlier fix](trust-file-error-leaks-url-key.md).

**Symptom and cause.** With one wrong character, the error held the other 31 digits. The first fix removed the quoted line, but the message itself quoted the value.

**Fix.** The error of every hexadecimal field gives only the character's index.

**Test.** A new case of `a_syntax_error_names_its_position_but_not_the_url_key` failed before the fix.

**Cost.** None.
