# `rules test` gave its sites no name

**Fixed.** Its reproduction is `rules_test_has_no_site_name`.

Found by the outside review of `010f926`.

**How it showed.** With `by = ["site.name"]`, a case that expected SAFE passed on records that make a fleet fire.

**Cause.** In a fleet every site has the label `name`. The sites of a case had only the labels that it gave them, so their records counted for no group.

**Fix.** Each set of labels without a `name` is a site of its own, named `site-0`, `site-1` and so on.

**Test.** `cases::tests::every_site_has_a_name`.

**Cost.** None.
