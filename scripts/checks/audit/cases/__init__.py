"""Directed cases. Each tests statements of the docs that the random schedule does not reach."""

from __future__ import annotations

import contextlib
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from . import api_cases, delivery_cases, membership_cases, overload_cases, storage_cases, stream_cases
from .fleet import Fleet

CASE_PREFIX = "check_"
# A case raises an exception on a violation, and otherwise returns its measurements.
CASES: dict[str, Callable[[Fleet], str]] = {
    name.removeprefix(CASE_PREFIX): function
    for module in (storage_cases, delivery_cases, stream_cases, membership_cases, overload_cases, api_cases)
    for name, function in vars(module).items()
    if name.startswith(CASE_PREFIX)
}


def run_cases(names: list[str], seed: int, launcher: Path, output_directory: Path) -> bool:
    """Prints the result of each case, and returns whether all passed."""
    is_all_passed = True
    for name in names:
        start_time = time.monotonic()
        with contextlib.closing(Fleet(seed, launcher, output_directory / name)) as fleet:
            try:
                result = f"PASSED {name}: {CASES[name](fleet)}"
            except Exception:
                is_all_passed = False
                result = f"{traceback.format_exc()}FAILED {name}"
                fleet.record_statuses()
        print(f"{result} ({time.monotonic() - start_time:.0f} s)", flush=True)
    return is_all_passed
