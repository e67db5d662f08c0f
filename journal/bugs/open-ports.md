# Anyone who could reach a port could fill its connections

**Fixed.**

**Found by** the threat model, which accepted it ("Open ports").

**How it showed.** 4,096 connections that showed no token kept every shipper and reader out of a node, and 32,768 every new link.

**Cause.** A connection had its room from the moment it was accepted, and a call of `/healthz` now and then kept it for good.

**Fix.** A connection is unproven until it shows a good token or certificate. When the port is full, the address with the most unproven connections loses its oldest.

**Test.** `callers_with_no_token_cannot_fill_a_port_or_close_a_stream` and `a_full_port_closes_the_oldest_unproven_connection_of_the_address_with_the_most`.

**Cost.** Of more than 4,096 honest callers at one instant, some are closed where they used to wait. A flood of packets or handshakes still needs a firewall: no program can refuse those before they have used its line.

**Considered.** A bound for each address. Many honest shippers can be behind one.
