# A customer whose only site dies never pages

**Open.** The outside review of ff81bee6 found it, with the script `customer_of_a_dead_site_never_pages`.

**How it showed.** Under a keyed total that fires `below`, the customer of a dead site had not paged after its two minutes.

**Cause.** A key that no site at hand knows is back.

**What is known.** No fix has been tried. The stand-in has only the key's id, and names are fetched from sites. So the leader must fetch and store the names of keys that few sites know, and list those keys in its rounds. `audit` and the checker must then accept a key that no site of the cut knows.

**Test.** `a_customer_whose_only_site_dies_pages` is expected to fail.
