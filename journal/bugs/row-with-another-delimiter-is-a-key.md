# A row with another delimiter than its file's was one long key

**Fixed.** Found by a tester of the connectors, with the script `row-with-another-delimiter-is-a-key`.

**How it showed.** `bank,gold,1%,gold-desk` was added to a file with semicolons. `tables apply` took it, and `bank` was SAFE at 3% by the default limit.

**Cause.** A row may have fewer cells than the header, and a key may hold any character.

**Fix.** A row with too few cells is refused if its key is not in quotes, and holds another delimiter with no space after it.

**Test.** `a_row_with_another_delimiter_than_its_files_is_refused`.

**Cost.** A key such as `a;b` needs quotes, or all of its row's delimiters. Spreadsheets and `store save` write those. A row with a space after each wrong delimiter looks like `Acme, Inc`, and is still one key.
