"""Compares backups and restores with the ledger."""

import collections

from faults.checker.findings import Promise
from faults.record import CLIENT_PREFIXES


def check_backup(backup, ledger, findings):
    keys = [key for key in ledger.keys() if key.startswith(CLIENT_PREFIXES)]
    kind, after, as_of = backup["kind"], backup["after"], backup["as_of"]
    expected = []
    if kind != "incremental":
        expected += _state(ledger, keys, after if kind == "history" else as_of)
    if kind != "full":
        expected += [(key, *version[:2]) for key in keys for version in ledger.between(key, after, as_of)]
    wrong = _differences(expected, backup["versions"])
    promise = Promise.INCREMENTAL_BACKUP if kind == "incremental" else Promise.FULL_BACKUP
    findings.expect(promise, not wrong, lambda: f"{kind} backup {backup['id']} of ({after}, {as_of}] {wrong}")


def check_restore(restore, ledger, findings):
    keys = [key for key in ledger.keys() if key.startswith(restore["prefix"])]
    expected = [(key, value) for key, _, value in _state(ledger, keys, restore["as_of"])]
    cancelled = restore["state"] == "cancelled"
    if cancelled or (restore["state"] == "running" and not restore["rows"]):
        expected = []
    wrong = _differences(expected, restore["rows"])
    promise = Promise.CANCELLED_RESTORE if cancelled else Promise.RESTORE
    findings.expect(promise, not wrong, lambda: f"{restore['prefix']} as of {restore['as_of']} {wrong}")


def _state(ledger, keys, timestamp):
    versions = ((key, ledger.at(key, timestamp)) for key in keys)
    return [(key, version.timestamp, version.value) for key, version in versions if version.value is not None]


def _differences(expected, found):
    expected, found = collections.Counter(expected), collections.Counter(map(tuple, found))
    sides = {"lacks": list(expected - found), "wrongly has": list(found - expected)}
    return "; ".join(f"{verb} {len(items)}, such as {items[:3]}" for verb, items in sides.items() if items)
