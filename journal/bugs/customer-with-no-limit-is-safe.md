# A customer with no limit answered SAFE

**Fixed.** A lead of the outside review of a8ed07c0, which a tester confirmed.

**How it showed.** Under a table with no `default`, a customer with no row failed every request. `GET /v1/rules/NAME/group` said SAFE, although nothing watched it.

**Cause.** A key with no change of its own has its scope's status, and no limit is one that nothing crosses.

**Fix.** That call answers 404 in place of SAFE, and says to add a row or a default. The dashboard shows such a customer as before, with no cut.

**What was weighed.** UNCERTAIN with a reason of its own, as for a key that is too long. But an edit of a table has no epoch, so adding the row would give the key two statuses under one.

**Cost.** A program that asks for any customer must expect 404 under such a rule. The event that ends a page as its row is deleted still says SAFE.

**Test.** `a_customer_that_has_no_limit_is_not_safe`.
