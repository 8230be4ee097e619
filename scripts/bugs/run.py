#!/usr/bin/env python3
"""Runs the bug scripts in the subdirectories of this file's directory, and prints one line for each.

Exits with 0 if every selected script passed, and with --expected-failures in any case. README.md describes the environment.
"""

from __future__ import annotations

import argparse
import ast
import fnmatch
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
SCRIPT_TIMEOUT_S = 900
STOP_TIMEOUT_S = 30
RESULT_NAMES = {0: "pass", 1: "FAIL"}


def is_bug_script(path: Path) -> bool:
    docstring = ast.get_docstring(ast.parse(path.read_text())) or ""
    return re.search(r"^Kind: ", docstring, re.MULTILINE) is not None


def read_index() -> dict[str, tuple[str, int]]:
    """Returns the area and the rank of each script in INDEX.md, by script name."""
    entries, area = {}, ""
    for line in (ROOT / "INDEX.md").read_text().splitlines():
        if line.startswith("## "):
            area = line.removeprefix("## ").lower()
        elif match := re.match(r"\| (\d) \| (\S+) \|", line):
            entries[match[2]] = (area, int(match[1]))
    return entries


def read_open_bugs() -> set[str]:
    """Returns the names in open.txt, whose scripts are expected to fail."""
    lines = (line.strip() for line in (ROOT / "open.txt").read_text().splitlines())
    return {line for line in lines if line and not line.startswith("#")}


def get_script_name(path: Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def run_script(path: Path, options: list[str], log_directory: Path) -> str:
    """Runs one script, prints its result and last line, and returns pass, FAIL or ERROR."""
    module_directories = [ROOT.parent / "harness", path.parent]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, module_directories)), "PYTHONDONTWRITEBYTECODE": "1"}
    log_path = log_directory / f"{path.parent.name}-{path.stem}.log"
    start_time = time.monotonic()
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(
            [sys.executable, "-u", str(path), *options], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env=environment
        )
        try:
            result = RESULT_NAMES.get(process.wait(SCRIPT_TIMEOUT_S), "ERROR")
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGTERM)
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
            result = "ERROR"
    last_line = (log_path.read_text(errors="replace").splitlines() or [""])[-1]
    print(f"{result:5} {get_script_name(path)} ({time.monotonic() - start_time:.0f} s): {last_line[:240]}", flush=True)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="DIRECTORY/NAME patterns, such as 'storage/read_*'")
    parser.add_argument("--area", type=str.lower, help="only this area of INDEX.md")
    parser.add_argument("--rank", type=int, help="only this rank of INDEX.md")
    parser.add_argument("--control", action="store_true", help="omit each trigger; every script must then pass")
    parser.add_argument("--jobs", type=int, default=4, help="scripts that run at once (default: 4)")
    parser.add_argument("--logs", type=Path, help="the directory for the output of the scripts")
    parser.add_argument("--fixed", action="store_true", help="only the scripts that open.txt does not list")
    parser.add_argument("--expected-failures", action="store_true", help="only the scripts in open.txt; report, and exit with 0")
    parser.add_argument("--time-limit", type=int, metavar="SECONDS", help="start no script after this time")
    arguments = parser.parse_args()
    index = read_index()
    open_bugs = read_open_bugs()
    if unknown_names := sorted(name for name in open_bugs if not (ROOT / f"{name}.py").exists()):
        parser.error(f"open.txt lists scripts that do not exist: {', '.join(unknown_names)}")

    def is_selected(name: str) -> bool:
        area, rank = index.get(name, ("", 0))
        is_match = any(fnmatch.fnmatch(name, pattern) for pattern in arguments.patterns)
        is_excluded = arguments.fixed if name in open_bugs else arguments.expected_failures
        return is_match and not is_excluded and arguments.area in (None, area) and arguments.rank in (None, rank)

    paths = [path for path in sorted(ROOT.glob("*/*.py")) if is_selected(get_script_name(path)) and is_bug_script(path)]
    if not paths and (open_bugs or not arguments.expected_failures):
        parser.error("no script matches the selection")
    log_directory = arguments.logs or Path(tempfile.mkdtemp(prefix="baltic-bugs-"))
    log_directory.mkdir(parents=True, exist_ok=True)
    options = ["--control"] if arguments.control else []
    start_time = time.monotonic()

    def run_within_limit(path: Path) -> str:
        if arguments.time_limit is not None and time.monotonic() - start_time > arguments.time_limit:
            return "skipped"
        return run_script(path, options, log_directory)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        counts = Counter(executor.map(run_within_limit, paths))
    details = f"{counts['ERROR']} script errors, {counts['skipped']} not started; logs in {log_directory}"
    if arguments.expected_failures:
        print(f"open bugs: {counts['FAIL']} expected failures, {counts['pass']} unexpected passes, {details}")
        return 0
    print(f"{counts['pass']} passed, {counts['FAIL']} failed, {details}")
    return 0 if counts["pass"] == len(paths) else 1


if __name__ == "__main__":
    sys.exit(main())
