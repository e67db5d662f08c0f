# A total that fires below a large limit outgrows the leader's book

**Refused in advance**, and otherwise open. With `rate()` below 10 over five minutes, by customer, 800 sites reach the bound of 32 million statements at about 200,000 customers. The rule is then UNCERTAIN with `too_many_groups`,
and the keys that were left out page only if their records all but stop. `rules check` warns of it. A limit that one site can vouch for, such as `count()` below 1, takes 0.3 million statements for 100,000.

## The measurement

| Customers of `target` | Sample | Statements, scaled up |
|--:|--:|--:|
| 100,000 | 1/128 | 15 million |
| 1,000,000 | 1/256 | 250 million |

## The cause

A key with a few records at one site and none elsewhere fires. That site cannot tell it from a key that has plenty elsewhere, so it must mention both. The bytes for that cannot be avoided.
The leader's memory could: once a few sites lend for a key, it needs nothing of the others.

## What was mended

Credit went to a site's heaviest and oldest keys, so a customer's claim grew weaker as its traffic failed. Under a low total, a key whose records at a site have halved four times now counts as the heaviest.
One site's word is enough, since the leader then asks the others. `a_key_that_the_book_has_no_room_for_pages_when_its_records_stop` shows it. It takes no more statements.
A site that restarts forgets what its keys had weighed. A key that was never large, or that sinks only a little under the limit, still pages nobody.

To let all keys take turns at the credit would find those too. It was not built: each key that fires is then stated at every site with no credit, so the bound on the leader's memory would be gone.

`rules apply` now refuses such a rule if its sites times its keys are over the bound. The leader knows nothing of a new rule's keys, so it takes 200,000 for each site, or `max_groups` if that is lower.
That is the worst case, in which no site can vouch for any key. `a_total_below_a_large_limit_is_refused_unless_its_keys_fit_the_leader` shows it.
A rule that is running already only gets a warning. A coordinator's first file is checked in the same way, and so is each site that is added: `neither_more_sites_nor_a_first_file_can_make_a_low_total_outgrow_the_leader`.
With `--admit-sites`, the site that no longer fits stays among the refused ones.

## What would mend the rest

A mode in which a site says nothing of a key that others lend for. It would be the first directive that can cause a wrong status: if the lenders lose their disks or leave the fleet, nobody mentions the key.
So each such event, and each new stream, would have to end the mode at every site. It was not built.

A model of it shows why. It draws 2,000 of the target's customers by that scenario's laws, and keeps for each only the fewest floors that prove it, which no real leader could do better than.

| Customers | Statements today | With the mode | Of those, for keys that fire |
|--:|--:|--:|--:|
| 100,000 | 15 million | 0.2 million | 0 |
| 1,000,000 | 132 million | 92 million | 73 million |

At a million customers most are under this limit, and only all of a key's sums can show that. So the mode would move the bound and not end it, at the price of a directive that can cause a wrong SAFE.

## The test

`keys_that_no_single_site_can_vouch_for_take_fewer_statements_than_they_have_sites` is expected to fail.
