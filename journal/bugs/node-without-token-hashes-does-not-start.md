# A node without a list of tokens did not start

**Fixed.**

**Found by** the outside review of ff81bee6, with `node_without_token_hashes_does_not_start`.

**How it showed.** The node exited with "token-hashes.txt: it is empty". Removing the file from a running node left every token good.

**Cause.** A missing file was parsed as the empty text, which is refused as half copied.

**Fix.** A missing file accepts no token, in either layout, and even while another file has a mistake. It is looked for again after 200 ms, since `tar` removes a file before it writes it. If the certificate has gone too, the directory is being replaced, and nothing changes.

**Test.** `removing_the_list_of_tokens_withdraws_them_all_and_the_node_still_starts`.

**Cost.** A directory from `safezone certs` that was copied without the file now starts with a warning, where it failed.
