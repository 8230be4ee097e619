#!/usr/bin/env bash
# Runs the cases of open bugs that are too slow for CI, or those named, and prints one result line for each.
# Like the other expected failures, no result changes the exit code. A loaded machine distorts the real fleets.
set -euo pipefail
cd "$(dirname "$0")/.."

default_cases=(slow-uplink burst mass-return hubs field morning morning-satellite)
# storm needs 36 GiB of live heap, and an hour and a half.
all_cases=("${default_cases[@]}" storm)
output_directory=target/slow-bugs

run_case() {
  local workload=$output_directory/$1.jsonl results=$output_directory/$1
  case $1 in
    slow-uplink | burst)
      scripts/benchmarks/generate_overload_workload.py "$1" 1 >"$workload" &&
        taskset -c 0-7 ./baltic fleet run "$workload" --nodes-per-process 16 --out "$results"
      ;;
    mass-return)
      scripts/benchmarks/generate_overload_workload.py mass-return 4 >"$workload" && ./baltic simulate "$workload" --out "$results"
      ;;
    hubs | field)
      ./baltic workload generate "$1" --devices 20000 --seed 63 -o "$workload" && ./baltic simulate "$workload" --out "$results"
      ;;
    morning | morning-satellite)
      ./baltic workload generate "$1" --devices 600 --seed 101 -o "$workload" && ./baltic simulate "$workload" --out "$results"
      ;;
    storm)
      ./baltic workload generate "$1" --devices 60000 --seed 7003 -o "$workload" && ./baltic simulate "$workload" --out "$results"
      ;;
  esac
}

(($#)) || set -- "${default_cases[@]}"
for name in "$@"; do
  if [[ " ${all_cases[*]} " != *" $name "* ]]; then
    echo "unknown case '$name', expected one of: ${all_cases[*]}" >&2
    exit 2
  fi
done
./baltic --version
mkdir -p "$output_directory"
for name in "$@"; do
  if run_case "$name" >"$output_directory/$name.log" 2>&1; then
    echo "UNEXPECTED PASS $name"
  else
    echo "FAILURE $name: $(grep -m1 -E '^violations' "$output_directory/$name.log" || echo "no result; see $output_directory/$name.log")"
  fi
done
