# A looked-up value left out an excused site, and said that it was whole

**Fixed.** Found by a tester of the core, with `lookup-does-not-name-an-excused-site`.

**How it showed.** Three sites had 100 each, and one was away on maintenance. The value was 200, with no `lacking_sites`. ff81bee6 has it too.

**Cause.** Such a site was neither asked nor counted as lacking.

**Fix.** It is named, and the value is `partial`.

**Test.** `a_looked_up_value_names_a_site_that_is_away_on_maintenance`.

**Cost.** A group's chart shows those points as partial.

A rule's `/exact` is unchanged. It is partial just while the rule is UNCERTAIN, as documented, and the rule's status names the site.
