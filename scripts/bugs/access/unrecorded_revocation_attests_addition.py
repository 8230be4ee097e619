#!/usr/bin/env python3
"""A writable authority without a record of a revocation repeats it at a site that has missed it; a device added after the first reads later posts.

Kind: secrecy
Trigger: ordinary fault
Promise: K1, K6, K20
Got: The members accept the device, which reads ['secret']. In the control run the directory records the first revocation.
Cause: Members accepted the authority's attestation of the late addition, although it was signed after they had the revocation.
Fix: A member's attestation has its time, and refutes the additions of a later attestation by the authority that it lacks.
"""

import sys

from access_support import run_bug
from netlab import Lab
from repeated_revocation_attests_addition import run_repeated_revocation_attests_addition


def run_unrecorded_revocation(lab: Lab) -> str:
    return run_repeated_revocation_attests_addition(lab, is_repetition_writable=True)


if __name__ == "__main__":
    sys.exit(run_bug(run_unrecorded_revocation))
