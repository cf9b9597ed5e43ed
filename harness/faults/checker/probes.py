"""Who may do what, and what nobody may."""

from harness.faults.checker.findings import Promise
from harness.faults.checker.periods import overlaps

ALLOWED = {"read": {"read"}, "write": {"read", "write"}, "admin": {"read", "write", "admin"}}
# Words that the refusal of each bad request must have.
REASONS = {"too large": "TOOLARGE", "in the future": "future", "too old": "older than"}


def check(probes, faults, findings):
    """A fault may excuse an error, or an unclear one, but never a success."""
    for probe in probes:
        caller, what, error = probe["caller"], probe["what"], probe["error"]
        disturbed = overlaps(probe["start"], probe["end"], faults)
        if what in REASONS:
            promise, holds = Promise.BAD_REQUEST, error and (disturbed or REASONS[what] in error)
        elif caller not in ALLOWED:
            promise, holds = Promise.ROLES, error
        elif what in ALLOWED[caller]:
            promise, holds = Promise.ROLES, not error or (disturbed and not _blames_role(error))
        else:
            promise, holds = Promise.ROLES, error and (disturbed or _blames_role(error))
        findings.expect(promise, holds, lambda: f"{probe}")


def _blames_role(error):
    return error.startswith(("NOPERM", "HTTP 403")) or " role" in error
