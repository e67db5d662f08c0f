# `tail` lost the end of a gzip log that was compressed again

**Fixed.** Both layers are read.

Found by a tester of the connectors, as `tail_loses_a_gzip_log_that_logrotate_compresses`.

**How it showed.** nginx wrote gzip, and logrotate compressed that while `tail` was down. 100 lines of 300 were lost.

**The cause.** Only one layer was inflated.

**The fix.** `archive::text` looks for gzip inside any compressor's text.

**The test.** `a_gzip_log_that_is_compressed_again_is_read_on`.

**The cost.** In such a file, a damaged part ends the reading, with a warning.
