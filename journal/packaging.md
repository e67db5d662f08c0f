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

## An upgrade that changed nothing

The runbook's upgrade copied the program to `/usr/local/bin`, and the units run `/usr/bin/safezone`. Every node restarted, came back ready, and ran
the old program. Two trials had passed, since both [upgraded to the same build](first-use.md#what-held), and no node said which version it ran.

| Option | Why, or why not |
|---|---|
| Install the bare program to `/usr/bin` | dpkg would then name a version that is not there, and the units would never be upgraded |
| **Install the package, and ask each node for its version** | Chosen. It needed one new metric, `safezone_build_info`, and `--force-confold`, without which dpkg stops to ask about each edited file that the release changed too |

The test takes the commands from the runbook, and runs them on three coordinators and two sites, with TLS and etcd.

- Each machine is a folder with a real dpkg database. A script stands in for ssh, scp and systemctl, and starts the program that the installed unit names.
  Containers with their own systemd would be truer, but need root and minutes. **So the package's scripts have still not met a real systemd.**
- The earlier release is the tests' own program with its version overwritten, as a second build would take minutes. Another test has two wire versions.
- On a first pass one machine does not restart. The commands must stop there, although that node is ready.

Four mistakes were planted in the runbook: installing to `/usr/local/bin`, no check of the version, the leader first, and no `--force-confold`. The test caught the first three.
It missed the last, because the build machine's own settings for dpkg had that flag. The stand-in now turns those off, and it catches all four.

## Links in the package

86 of the 189 links in the packaged documents were broken, as they led to the code, the journal, or examples that the package keeps elsewhere.
There is no public address to send them to, and the code does not belong in the package. So `scripts/package-documents.py` points each link at the file's
new place, or else turns it into words that name the file in the source. `package.sh` then checks every link, and fails on a broken one.

## What is untried

The container image and the settings for Vector and Fluent Bit have never been run. We had no container engine, and Debian 12 packages
neither shipper. Each file says so in its first line, and so does the guide.
