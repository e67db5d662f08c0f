# A site that has only just returned pages its customers for a fall

**Fixed.** A tester found it twice: with a failover half a second after one site's return, and with eight sites that returned 0.3 s apart.

**How it showed.** On steady traffic, customers paged under `rate() / rate() offset 10s` and the like, with values near 0.

**Cause.** A word was taken down while a short window was still all hole. The leader had no older sums of a calm key to fill that with, and stretching nothing gives nothing. That row then passed for true sums, so the site was no longer evened out.

**Fix.** Such a row is left out of the word, unless its site is back. That goes for a window that is all hole, and under a comparison of windows for one with a long hole. The second case was not traced, and went with this fix.

**Test.** `a_takeover_just_after_a_return_pages_no_fall_against_the_past`.
