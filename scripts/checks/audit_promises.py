#!/usr/bin/env python3
"""Audits the promises from outside, on 14 real node processes under seeded faults.

A run takes about six minutes, in network and mount namespaces of its own. It needs root,
iproute2, nftables and a C compiler. It writes record.jsonl and the nodes' logs to the output directory.

Exit codes: 0 no violation, 1 a violation (for `mutate`: an undetected mutation), 2 invalid usage.
"""

from __future__ import annotations

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

from audit.cases import CASES, run_cases
from audit.checks import check_record
from audit.features import checks as feature_checks
from audit.features.mutations import check_feature_mutations
from audit.features.scenario import FeatureScenario
from audit.mutations import check_mutations
from audit.record import Recorder, read_record, select_events
from audit.scenario import Scenario

RECORD_NAME = "record.jsonl"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run_parser = commands.add_parser("run", help="run the nodes, then check the record")
    run_parser.add_argument(
        "--features",
        action="store_true",
        help="10 nodes with retention, since, pausing, a private channel and wrong clocks; needs libfaketime",
    )
    run_parser.add_argument(
        "--old-launcher",
        type=Path,
        help="with --features: baltic of an earlier release, which the nodes run first and are upgraded from under load",
    )
    cases_parser = commands.add_parser("cases", help="test single statements of the docs, each on a fleet of its own")
    cases_parser.add_argument("--case", action="append", choices=CASES, metavar="NAME", help="repeatable; default: all")
    for command_parser in (run_parser, cases_parser):
        command_parser.add_argument("--seed", type=int, default=1)
        command_parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "baltic")
        command_parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    commands.add_parser("check", help="check the record of an earlier run")
    commands.add_parser("mutate", help="alter a record in memory, and require each alteration to be detected")
    for command_parser in commands.choices.values():
        command_parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run" and arguments.old_launcher and not arguments.features:
        parser.error("--old-launcher requires --features")
    starts_nodes = arguments.command in ("run", "cases")
    if starts_nodes and arguments.output_directory.exists():
        parser.error(f"output_directory {arguments.output_directory} exists already")
    if not starts_nodes and not (arguments.output_directory / RECORD_NAME).is_file():
        parser.error(f"output_directory {arguments.output_directory} has no {RECORD_NAME}")
    return arguments


def enter_namespaces(arguments: argparse.Namespace) -> None:
    """Executes this script again in new network and mount namespaces, and returns only there."""
    if not arguments.in_namespaces:
        # The launcher may have to build, which needs the host's network.
        subprocess.run([arguments.launcher.resolve(), "--version"], check=True)
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--in-namespaces"])
    for signal_number in (signal.SIGHUP, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)  # So that the scenario kills its nodes.
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_scenario(arguments: argparse.Namespace) -> None:
    enter_namespaces(arguments)
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    recorder = Recorder(output_directory / RECORD_NAME)
    try:
        launcher = arguments.launcher.resolve()
        if arguments.features:
            old_launcher = arguments.old_launcher and arguments.old_launcher.resolve()
            FeatureScenario(arguments.seed, launcher, old_launcher, output_directory, recorder).run_scenario()
        else:
            Scenario(arguments.seed, launcher, output_directory, recorder).run_scenario()
    finally:
        recorder.close()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "cases":
        enter_namespaces(arguments)
        launcher, output_directory = arguments.launcher.resolve(), arguments.output_directory.resolve()
        return 0 if run_cases(arguments.case or list(CASES), arguments.seed, launcher, output_directory) else 1
    if arguments.command == "run":
        run_scenario(arguments)
    events = read_record(arguments.output_directory / RECORD_NAME)
    has_features = bool(select_events(events, "roles"))
    if arguments.command == "mutate":
        return 0 if (check_feature_mutations if has_features else check_mutations)(events) else 1
    findings = (feature_checks.check_record if has_features else check_record)(events)
    print(findings.format_report())
    return 1 if findings.violations else 0


if __name__ == "__main__":
    sys.exit(main())
