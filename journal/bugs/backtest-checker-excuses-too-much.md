# One site without keys excused any doubt in `backtest`'s checker

**Fixed.** It came with [the fix for right answers that `backtest` accused](backtest-blind-rule-is-safe.md), `77ca0655`, and is in no release. The product gave no wrong answer.

Found by a tester who tried to break that fix, with forged changes.

**How it showed.** One site's records had the field in `by`, and the other's did not. The rule was SAFE, rightly. Of ten forged UNCERTAINs, with five reasons, the checker let nine pass.

**The cause.** The replay noted a blind spell for a rule as soon as any one site had records that it could not count. The checker then excused every doubt, whatever its reason and whether or not that site counted for the alert.

**The fix.** The replay notes what each site said, and the checker looks only at the sites that count for an alert. It excuses `late_records` if one of them is mostly late.
It excuses `no_keys` if one has a renamed field, or if none has a record with the fields and one has records without. A spell excuses nothing if all of the rule's doubts in it name other reasons and no site was out of reach.
Only a replay of logs fills in these spells, so the simulator is judged as before.

**What it does not catch.** Within a true spell in which the rule does give the right reason, a doubt with a wrong reason passes too, as it does in the simulator. That held [across regions](backtest-checker-mixes-regions.md) too at first.

**What it cost.** A replay keeps its spells by site.

**The tests.** `a_site_without_keys_excuses_no_doubt_while_another_has_some`, `records_without_keys_excuse_no_other_reason` and `records_without_keys_excuse_doubt_only_where_their_site_counts` fail without the fix.

**What failed.** A first version looked only at the doubts that began within a spell, and so accused one that an earlier spell had begun. One of 400 random pairs of logs showed that, and `a_doubt_that_passes_from_one_sites_blind_spell_to_anothers_is_no_broken_promise` now does.
With that mended, none of 1,200 such pairs, with keyless, renamed, late and silent spells, drew a complaint.
