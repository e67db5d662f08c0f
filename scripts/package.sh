#!/usr/bin/env bash
# Builds a static `safezone` and a Debian package of it, and prints where they are.
#
#   scripts/package.sh                  into target/packages
#   scripts/package.sh BINARY FOLDER    packages a binary that is already built, as the tests do
#
# Needs Rust, a C compiler with a static libc (Debian's libc6-dev), Python 3 and dpkg-deb.
set -euo pipefail
umask 022
root=$(cd "$(dirname "$0")/.." && pwd)

case $# in
0)
    # With --target, the flag is kept from build scripts and macros, which must be linked dynamically.
    target=$(rustc --print host-tuple) profile=dist
    (cd "$root" && RUSTFLAGS="-C target-feature=+crt-static" \
        cargo build --locked --profile "$profile" --target "$target" --target-dir target --bin safezone)
    out=$root/target/packages
    binary=$out/safezone
    install -D "$root/target/$target/$profile/safezone" "$binary"
    if readelf --dynamic "$binary" | grep NEEDED; then
        echo "$binary is not static: it needs the libraries above" >&2
        exit 1
    fi
    echo "$binary"
    compression=xz
    ;;
2)
    binary=$(realpath "$1") out=$2 compression=none
    mkdir -p "$out"
    ;;
*)
    echo "usage: $0 [BINARY FOLDER]" >&2
    exit 2
    ;;
esac

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
chmod 755 "$stage"
deploy=$root/deploy

install -D --strip "$binary" "$stage/usr/bin/safezone"
install -D -m 644 -t "$stage/lib/systemd/system" "$deploy"/systemd/*.service
install -D -m 644 -t "$stage/etc/safezone" "$deploy"/systemd/*.env "$deploy/safezone.toml"
install -D -m 644 -t "$stage/usr/share/doc/safezone" "$deploy/debian/copyright"
"$root/scripts/package-documents.py" "$stage"
"$root/scripts/check-links.py" "$stage"
"$binary" completions bash | install -D -m 644 /dev/stdin "$stage/usr/share/bash-completion/completions/safezone"

version=$("$binary" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
size=$(du -sk "$stage" | cut -f1)
install -D -t "$stage/DEBIAN" "$deploy"/debian/{postinst,prerm}
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$size/" "$deploy/debian/control" >"$stage/DEBIAN/control"
(cd "$stage" && find etc -type f -printf '/%p\n' | sort) >"$stage/DEBIAN/conffiles"

package=$out/safezone_${version}_$architecture.deb
dpkg-deb --root-owner-group -Z"$compression" --build "$stage" "$package" >/dev/null
echo "$package"
