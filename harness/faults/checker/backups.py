"""Compares backups and restores with the ledger."""

import collections

from harness.faults.checker.findings import Findings, Promise
from harness.faults.record import BACKED_UP_PREFIXES, RESTORED_PREFIX


def check_backup(backup, ledger, findings):
    keys = [key for key in ledger.keys() if key.startswith(BACKED_UP_PREFIXES)]
    kind, after, as_of = backup["kind"], backup["after"], backup["as_of"]
    expected = []
    if kind != "incremental":
        expected += _state(ledger, keys, after if kind == "history" else as_of)
    if kind != "full":
        expected += [(key, *version[:2]) for key in keys for version in ledger.between(key, after, as_of)
                     if not version.is_expiry]
    wrong = differences(expected, backup["versions"])
    promise = Promise.INCREMENTAL_BACKUP if kind == "incremental" else Promise.FULL_BACKUP
    findings.expect(promise, not wrong, lambda: f"{kind} backup {backup['id']} of ({after}, {as_of}] {wrong}")


def check_background_keys(backup: dict, loaded_keys: int, findings: Findings) -> None:
    if backup["kind"] != "incremental":
        findings.expect(Promise.FULL_BACKUP, backup["background_keys"] == loaded_keys,
                        lambda: f"backup {backup['id']} has {backup['background_keys']} of {loaded_keys} loaded keys")


def check_restore(restore, ledger, findings):
    expected = rows_at(ledger, restore["prefix"], restore["as_of"])
    cancelled = restore["state"] == "cancelled"
    before = restore.get("replaced", [])
    if cancelled or (restore["state"] == "running" and restore["rows"] == before):
        expected = [tuple(row) for row in before]
    wrong = differences(expected, restore["rows"])
    promise = Promise.CANCELLED_RESTORE if cancelled else Promise.RESTORE
    findings.expect(promise, not wrong, lambda: f"{restore['prefix']} as of {restore['as_of']} {wrong}")


def check_restore_of_a_restore(restore, ledger, findings):
    """At `as_of`, a restore to `source` was under way. Unless it had ended, the span may also come back empty."""
    whole = rows_at(ledger, restore["prefix"], restore["source"])
    allowed = {"running": [whole, []], "complete": [whole], "cancelled": [[]]}[restore["state_then"]]
    wrong = [differences(expected, restore["rows"]) for expected in allowed]
    findings.expect(Promise.HALF_RESTORE, not all(wrong),
                    lambda: f"as of {restore['as_of']}, with a restore {restore['state_then']}: {wrong[0]}")


def check_backups_during(restoring, backups, ledger, findings):
    keys = [key for key in ledger.keys() if key.startswith(RESTORED_PREFIX)]
    whole = len(_state(ledger, keys, restoring["source"]))
    for backup in backups:
        if (restoring["prefix"] == RESTORED_PREFIX and backup["kind"] == "full"
                and restoring["begun"] <= backup["as_of"] <= restoring["after"]):
            findings.expect(Promise.HALF_RESTORE, backup["restored_versions"] in (0, whole),
                            lambda: f"backup {backup['id']} has {backup['restored_versions']} of {whole} rows")


def rows_at(ledger, prefixes, timestamp):
    keys = [key for key in ledger.keys() if key.startswith(prefixes)]
    return [(key, value) for key, _, value in _state(ledger, keys, timestamp)]


def _state(ledger, keys, timestamp):
    versions = ((key, ledger.at(key, timestamp)) for key in keys)
    return [(key, version.timestamp, version.value) for key, version in versions if version.value is not None]


def differences(expected, found):
    expected, found = collections.Counter(expected), collections.Counter(map(tuple, found))
    sides = {"lacks": list(expected - found), "wrongly has": list(found - expected)}
    return "; ".join(f"{verb} {len(items)}, such as {items[:3]}" for verb, items in sides.items() if items)
