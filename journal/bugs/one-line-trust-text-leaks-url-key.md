# An error quoted a trust file's text that had lost its line breaks

**Found by.** A model's reading of the client.

**Symptom.** `Client(text, urls)` printed the URL key if the text was on one line, as an environment variable or a shell can leave it.

**Cause.** Only a line break showed that a path was the text of a trust file.

**Fix.** So does its `url_key` field.

**Cost.** None.

**Test.** `test_a_file_s_text_in_place_of_its_path_is_not_quoted` failed before the fix.
