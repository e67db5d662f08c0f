# A total of `__line__` took over another rule's weighted sums

**Fixed.** Found by testers of the connectors and of the core, with `lineedit`. It was caused by 8affb34f.

**How it showed.** Beside `mean(x * __line__)`, a new `sum(x * __line__)` paged at 150 and was truly 15. `audit` contradicted its cut.

**The cause.** A sum is known by what it adds up, and only totals ignored weights. So two different sums had one name.

**The fix.** A file in which any other statistic adds up `__line__` is refused as it is applied. The import writes none.

**What was weighed.** Another name for sums of lines would change their rules' fingerprints, [which nodes of ff81bee6 must share](import-during-an-upgrade-cuts-off-old-sites.md).

**The test** is `only_a_total_may_add_up_lines`.
