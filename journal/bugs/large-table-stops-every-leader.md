# A large table stopped every leader in turn

**Fixed.** Found by the outside review of ff81bee6, as `large_table_stops_every_leader`.

**How it showed.** A table of a million rows was applied under ten rules with twelve regions. Every rule then got 503, a rule that read no table never paged, and the table could not be replaced.

**Cause.** Each region of each rule went through the whole table in one step: at an edit, at a takeover, and again when a site asked for all the limits. A leader whose step takes 5 s is replaced,
and the next began with the same work. Each also marked every changed key in its book, and copied the change into every site's stream.

**Fix.** One `Lister` for each rule makes the editions that its regions share, a slice in each step (`ledger/listing.rs`). An edition shares with the last whatever has not changed.
Streams share the bytes of a change, and copy them only as they are sent. A round that needs an edition waits for it, and no site is late meanwhile.
An edit of a table no longer finishes a storm's round at once: that round ends under the limits that it began with.

**Tests.** `a_large_table_is_gone_through_in_slices_at_its_edit_and_at_a_takeover` and `a_site_that_restarts_gets_all_of_a_large_table_while_its_rows_are_being_edited` count the rows of each step.

**Cost.** Keys are now sorted only within a shard, so they share fewer of their first bytes on the way to a site. A rule has no status while its table takes longer to go through than its deadline allows.
A site still takes in all of a change at once.
