"""Adds up the bank's balances wherever they were all seen at once. It does not rely on the ledger."""

from collections.abc import Iterator, Sequence

from harness.faults.checker.findings import Findings, Promise
from harness.faults.checker.operations import Operation

# What showed some keys at one moment, and their values.
Snapshot = tuple[object, dict[str, str | None]]


def check(operations: Sequence[Operation], events: dict[str, list], findings: Findings) -> None:
    for bank in events["bank"]:
        accounts = bank["accounts"]
        for source, values in (*_reads(operations, accounts), *_copies(events, accounts)):
            balances = [int(values.get(account) or 0) for account in accounts]
            findings.expect(Promise.MONEY, sum(balances) == bank["total"] and min(balances) >= 0,
                            lambda: f"{source} is off by {sum(balances) - bank['total']}, with {balances}")


def _reads(operations: Sequence[Operation], accounts: list[str]) -> Iterator[Snapshot]:
    for read in operations:
        values = {claim.key: claim.value for claim in read.claims}
        if all(read.span[0] <= key < read.span[1] if read.span else key in values for key in accounts):
            yield read, values


def _copies(events: dict[str, list], accounts: list[str]) -> Iterator[Snapshot]:
    for backup in events["backup"]:
        if backup["kind"] != "incremental":
            versions = sorted(backup["versions"], key=lambda version: version[1])
            yield f"backup {backup['id']}", {key: value for key, _, value in versions}
    for restore in events["restore"]:
        if restore["state"] == "complete" and all(key.startswith(restore["prefix"]) for key in accounts):
            yield f"the restore to {restore['as_of']}", dict(restore["rows"])
    for cluster in events["recovered"]:
        if "rows" in cluster and all(key.startswith(tuple(cluster["prefixes"])) for key in accounts):
            yield f"the {cluster['how']} as of {cluster['as_of']}", dict(cluster["rows"])
