# Installing without Rust

The guide had every operator build the program, and copy its 152 MB to each node. It was linked to the builder's C library.

`scripts/package.sh` now builds a static program of 15.8 MB, and a Debian package of 5.0 MB. From an empty folder that took 4 minutes on a
busy machine, and 10 minutes of processor time (the work that ended in 61a9cfd).

| Choice | Instead of | Why |
|---|---|---|
| glibc, linked statically | musl | It needs no second Rust target and no other C compiler. musl was not measured. glibc's static resolver is the usual worry, so the test reaches the site by name |
| `dpkg-deb` and a short script | `cargo-deb` | One tool fewer to build, for a package of one program |
| A profile of its own, with fat LTO | changing `release` | Everyone's release builds would be as slow as this one |
| The package starts nothing | Debian's habit of starting services | A node has no name and no credentials yet |

Building the static program in CI would take five minutes of two cores. So the test packages the binary that the other tests use, and
takes 2 s. It installs that into an empty root, fires the packaged rule from an access log, upgrades and removes it. With `SAFEZONE_PACKAGE` it tests a real package
instead, and the one above passed. So CI does not notice if the static build breaks, [as it once did](first-use.md#from-the-package-to-a-page-for-one-customer); the script itself checks that the result needs no library.

`cargo-deny` is built without optimisation, in 80 s of processor time. At its first run it found eight crates in more than one
version, which `deny.toml` lists, and no licence to worry about.
