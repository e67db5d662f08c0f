#!/usr/bin/env bash
# Builds safezone and plays the demo. Needs only Rust and a C compiler.
# With --keep, the fleet and its dashboard stay up afterwards.
set -euo pipefail
cd "$(dirname "$0")"
exec cargo run --release --locked --package safezone -- demo "$@"
