#!/usr/bin/env bash
# Runs scripts/bugs/run.py, with the given arguments, on a copy of this checkout's build. It first builds the
# earlier releases that some scripts upgrade from or link with. Exit code 77: this machine has no network namespaces.
set -euo pipefail
cd "$(dirname "$0")/.."

if ((EUID != 0)) || ! unshare --net true; then
  echo "skipped: the bug scripts need root and network namespaces" >&2
  exit 77
fi

releases=$PWD/target/releases
for commit in 1ca26f4 d823aec c5910364 3c98c371; do
  if [ ! -d "$releases/$commit" ]; then
    mkdir -p "$releases/$commit.partial"
    git archive "$commit" | tar -x -C "$releases/$commit.partial"
    mv "$releases/$commit.partial" "$releases/$commit"
  fi
  "$releases/$commit/baltic" --version
done
export BALTIC_OLD=$releases/1ca26f4/baltic BALTIC_PREVIOUS=$releases/d823aec/baltic BALTIC_RELEASED=$releases/c5910364/baltic
export BALTIC_0_2_0=$releases/3c98c371/baltic

./baltic --version
build=$(mktemp -d)
trap 'rm -rf "$build"' EXIT
chmod 755 "$build"
cp -a baltic-cli/target/baltic/. "$build"
export BALTIC=$build/bin/baltic
"$BALTIC" --version

scripts/bugs/run.py "$@"
