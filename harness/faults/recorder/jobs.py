"""Follows jobs to their end."""

import contextlib
import time

from harness.waits import Failed, persist

# No fault lasts nearly this long, so a job or a cluster that takes longer is stuck.
PATIENCE_SECONDS = 180


class JobFailed(Failed):
    def __init__(self, job):
        super().__init__(f"a job did not complete: {job}")
        self.job = job


@contextlib.contextmanager
def paused(cli, job, record):
    def resume():
        shown = cli("job", "show", job)
        if shown["state"] == "paused":
            cli("job", "resume", job)
            record.add("note", what=f"{shown['kind']} paused and resumed")

    with contextlib.suppress(Failed):  # It may have finished.
        cli("job", "pause", job)
    try:
        yield
    finally:
        persist(resume, PATIENCE_SECONDS)


def await_job(cli, job, meanwhile=lambda: None, good_ends=("complete",)):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        shown = persist(lambda: cli("job", "show", job), PATIENCE_SECONDS)
        if shown["state"] in good_ends:
            return shown
        if shown["state"] in ("failed", "cancelled") or time.monotonic() > deadline:
            raise JobFailed(shown)
        meanwhile()
        time.sleep(1)
