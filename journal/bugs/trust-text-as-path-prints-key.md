# An error quoted a trust file's text, with the URL key

**Found by.** A model-run test of the Python package.

**Symptom.** `onesum.Client(text, urls)` took a trust file's text for its path, and printed it. `Device` did the same with a private key.

**Cause.** Every file error names its path.

**Fix.** `FileError` keeps no path that has a line break or starts with a brace, and says that a text seems to be given instead. That covers every client.

**Cost.** An error about a file with such a name does not name it.

**Test.** `test_a_file_s_text_in_place_of_its_path_is_not_quoted` failed before the fix.
