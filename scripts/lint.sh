#!/usr/bin/env bash
# Lints the Python and JavaScript files that lint/exempt.txt does not list, and checks the types of such Python unless it is a test.
# install-test-tools.sh installs the linters.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH="$PWD/target/venv/bin:$PWD/target/eslint/node_modules/.bin:$PATH"

files() {
    find . \( -name target -o -name node_modules -o -name '.?*' \) -prune -o -name "$1" -print |
        cut -c3- | { grep -vxFf scripts/lint/exempt.txt || true; }
}

files '*.py' | xargs -r ruff check --quiet
files '*.py' | sed -E '\#(^|/)(tests/|test_)#d' |
    xargs -r mypy --disallow-untyped-defs --follow-imports=silent --no-error-summary --cache-dir target/mypy
files '*.js' | NODE_PATH=target/eslint/node_modules xargs -r eslint --config scripts/lint/eslint.config.cjs
