# A SAFE can name the cut of another region

**Fixed.** A rule's own change stores the cut of each scope, and `GET /v1/cuts/EPOCH` names them all: see [scope-statuses.md](../scope-statuses.md). A calm key's `cut_tick` is its own region's.
The two tests below now ask for the served cut, and pass. So does `the_safe_of_a_calm_key_names_a_cut_with_its_own_sites_while_another_region_fires`.

## While it was open

`010f926` has it too.

Found by a tester who checked a record of clients' requests against the promises.

**How it showed.** Under `by = ["customer", "site.region"]`, a calm customer's SAFE in eu named a cut that had only the sites in us. The own SAFE of any rule that is grouped by a site label names a cut of one region too.
That takes no fault, and the status is right. Twice in one random run, a key was SAFE with the very `cut_tick` on which it was FIRING 40 ms later, since its own region's round had not closed yet.

**Cause.** Each region is cut by itself. The rule's own status takes the newest of those cuts (`GroupedRule::publish`), and a replica gives that to each key with no change of its own.
The cuts of groups that fire, which are the ones that pages name, are not affected.

**What failed.** The rule's status was given the union of the regions' cuts of the same tick. That mended a fleet whose regions had all just been cut, and no other: after one region had fired and recovered, the rest had no cut of that tick.
It was undone. To cut every region whenever one changes would let a slow region delay the others, and end the silence of calm ones.

**What a fix needs.** A stored cut for each region, with an epoch of its own for its calm keys to name. That changes the store's format.

**Tests.** `the_safe_of_a_rule_with_regions_names_a_cut_of_all_its_sites` and `the_safe_of_a_rule_names_a_cut_of_all_its_sites_after_one_region_has_recovered` are expected to fail. The attempt mended only the first.
