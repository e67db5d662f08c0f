# A damaged list of sources forgot a dead one

Found by the outside review of a8ed07c0.

**How it showed.** A site restarted with the first bytes of `sources.json` zeroed, while its largest shipper was dead. Its rules were SAFE within a second, and the store's list was overwritten.

**The cause.** The site only logged the damage, and the leader gave its copy back only for a new log or lost input.

**The fix.** A site whose file is damaged, unreadable, missing beside a log that has batches, or older than its last batch by 20 s, reports a digest that stands for a lost list. It forbids SAFE, also across restarts, until the leader has given it the last page of the copy.
Two flags are appended to the leader's question. An earlier leader sends neither, and the site then goes on as it used to.

**The cost.** Each start writes the file once.

**The test** is `a_site_whose_list_is_damaged_gone_or_old_is_not_safe_until_it_has_the_stores_back`.
