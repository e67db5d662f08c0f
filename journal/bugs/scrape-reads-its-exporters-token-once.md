# `scrape` read its exporter's token once

**Fixed.** Found by a tester of the connectors. Its script is `scrape_reads_its_exporters_token_once`.

**How it showed.** After the token was rotated in its file, the source was down for good.

**The cause.** The file was read at the start.

**The fix.** It is read for each page. The first version lost a token that came from a pipe (`scrape_loses_a_token_from_a_pipe`), so the last good one is kept.

**The test** is `a_token_that_is_rotated_in_its_file_is_used_for_the_next_page`.
