"""Builds an earlier release from the git history, under .cache/releases/."""

import fcntl
import subprocess
from pathlib import Path

from support.commands import LAUNCHER
from support.scenario import IS_CONTROL, ROOT

COMMITS = {"0.1.0": "e666e59", "0.2.0": "c601b19", "0.4.0": "883dc210"}


def build_release(version: str, *, is_trigger: bool = True) -> Path:
    """Return the release's launcher, or the current one in a control run if is_trigger."""
    if IS_CONTROL and is_trigger:
        return LAUNCHER
    checkout = ROOT / ".cache/releases" / version
    checkout.mkdir(parents=True, exist_ok=True)
    launcher = checkout / "bin/stagewrite"
    with (checkout / "build.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (checkout / ".cache/lib").exists():
            archive = subprocess.check_output(
                ["git", "archive", COMMITS[version]], cwd=ROOT
            )
            subprocess.run(["tar", "-x"], input=archive, cwd=checkout, check=True)
        subprocess.run([launcher, "--version"], check=True)
    return launcher
