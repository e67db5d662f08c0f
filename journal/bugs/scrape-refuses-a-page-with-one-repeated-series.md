# One repeated series blinded `scrape` to a page

**Fixed.** Found by the outside review of ff81bee6. Its script is `scrape_refuses_a_page_with_one_repeated_series`.

**How it showed.** The rule was UNCERTAIN where Prometheus fired.

**The cause.** A repeat was an error.

**The fix.** The first line counts, also of a bucket.

**The cost.** None.

**The test** is `of_a_repeated_series_the_first_line_counts`. The assertion that such a page is refused was the bug, and is gone.
