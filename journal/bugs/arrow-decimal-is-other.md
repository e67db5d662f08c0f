# An Arrow decimal matched no category, and made a key of its own

**Fixed.**

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** Ten records with the status 503 and the customer 4711 came in columns of `decimal128(38, 0)`, which is how many databases hand over every integer.
All were accepted. `mean(status == '503')` was SAFE at 0, and the group that fired was `4711e0`. The same records as 64-bit integers fired both rules.

**The cause.** A decimal was written as its units and an exponent, `503e0`. That suits a number, but a category or a string takes the text as it is.

**The fix.** For a category or a string, a decimal is written with no exponent, and with no zeros at the end of its fraction. The scale belongs to the column and not to the value,
so 503 is the same in a column with nine places. Numbers and times are read as before. A scale beyond ±127 keeps its exponent, so that a small body cannot make a huge text.

**The test.** `an_arrow_decimal_is_the_same_text_as_the_number_in_json`, which fails without the fix.

**What it cost.** Such keys change their names at a site's upgrade. What is in the window stays under the old name until it leaves, and a rule that fires on silence takes the old key for silent.
