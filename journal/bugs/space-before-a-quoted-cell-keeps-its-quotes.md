# A quoted cell with a space before it kept its quotes

**Fixed.**

**Found by** the outside review of ff81bee6, with `space_before_a_quoted_cell_keeps_its_quotes`.

**How it showed.** The page's label was `"gold-desk"` with the quotes, and matched no route.

**Cause.** The `csv` crate takes a quote as one only in a cell's first byte.

**Fix.** The [strict reader](unclosed-quotes-swallow-rows.md) skips spaces on both sides of the quotes.

**Test.** `a_file_means_the_same_however_a_spreadsheet_saves_it`.

**Cost.** None. A table that is stored with such quotes keeps them until its file is applied again.
