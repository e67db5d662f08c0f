# A token file with a byte-order mark gave "cannot reach"

**Fixed.** Found by saving the sample files again as Windows does.

**How it showed.** A command said that it could not reach the node, and did not name the file.

**Cause.** The mark was taken for a part of the token.

**Fix.** It is dropped, as in a table or a log. Nothing else was tried.

**Test.** `a_token_file_may_be_saved_on_windows`.

**Cost.** None.
