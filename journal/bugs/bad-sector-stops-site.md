# A site never starts again after a bad sector

**Fixed.** This covers `bad_sector_stops_site`.

Found by the outside review of `010f926`.

**How it showed.** One old segment gave EIO, and every start ended with that error. The same segment with wrong bytes in it was left out.

**The cause.** Recovery knew damaged bytes, and took a failed read for a reason to stop. So did the reading of `state` and `rules.toml`, and a fill or an audit.

**The fix.** After EIO a segment is read again page by page, and a page that fails is given as damaged bytes. The frames around it are kept, and the loss is reported
like any other. An unreadable end never passes for a torn write. `state` is salvaged in the same way and written afresh. Without `rules.toml` the site goes by the rules in its newest segment.

**The tests** are `a_segment_that_the_disk_cannot_read_is_a_loss_and_the_site_starts`, `a_site_starts_whichever_other_file_the_disk_cannot_read` and
`a_bad_sector_costs_its_own_page_alone`. The fix costs nothing.
