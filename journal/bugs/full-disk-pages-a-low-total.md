# A site's full disk pages a low total with a short window

**Fixed.** A tester of the core found it, with the script `full-disk-pages-a-low-total`.

**How it showed.** Under a window of 10 s, `count() below` paged 11 to 14 s after one site's disk had filled. With 20 s it paged if that site restarted.

**Cause.** The leader takes a new last word when a gap starts to grow, gets a second cause, or its site leaves. By then the sums had drained, and the guess at refused records never exceeds them.

**Fix.** A low total's last word is made up for refusals that have lasted under two minutes.

**Test.** `a_full_disk_pages_no_low_total_whose_window_drains_before_the_gap_grows`.

**Cost.** A site that leaves during such a refusal starts its two minutes with its traffic from before the refusal.
