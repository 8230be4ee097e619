#!/usr/bin/env bash
# Runs random histories on whole nodes in virtual time; see docs/testing.md.
# It needs a tree that `./baltic --version && mvn -Dquick -pl baltic-testbed -am test-compile` has built.
set -euo pipefail
if (($# < 1 || $# > 3)); then
  echo "usage: $0 FIRST_SEED SEED_COUNT [THREAD_COUNT], or $0 SEED to trace one history" >&2
  exit 2
fi
root=$(cd "$(dirname "$0")/.." && pwd)
libraries=$root/baltic-cli/target/baltic/lib
classpath=$root/baltic-testbed/target/test-classes
for module in protocol store transport node testbed; do
  classpath+=:$root/baltic-$module/target/classes
done
exec java -ea -Xmx4g -XX:+UseSerialGC -Xmn1g -XX:CICompilerCount=2 -Dorg.slf4j.simpleLogger.defaultLogLevel=off -Djava.library.path="$libraries/native" -Dbaltic.root="$root" \
  ${FRAMES:+"-Dbaltic.histories.frames=$FRAMES"} -cp "$classpath:$libraries/baltic.jar" \
  io.balticrelay.testbed.histories.RandomHistories "$@"
