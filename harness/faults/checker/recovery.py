"""Compares a continuous backup, and the clusters that were made from it, with the ledger."""

import itertools

from harness.faults.checker.backups import differences, rows_at
from harness.faults.checker.findings import Findings, Promise
from harness.faults.checker.ledger import Ledger
from harness.faults.checker.periods import overlaps

LAG_SECONDS_MAX = 10
NANOSECONDS = 10**9

Events = dict[str, list[dict]]


def check(events: Events, ledger: Ledger, findings: Findings) -> None:
    for recovered in events["recovered"]:
        _check_recovered(recovered, events, ledger, findings)
    for closed in events["closed"]:
        findings.expect(Promise.CLOSED, closed["refused"] and not closed["served"], lambda: f"{closed}"[:500])
    for tried in events["intrusion"]:
        findings.expect(Promise.OWNER, tried["paused"] == [True] and "--take-over" in (tried["error"] or ""),
                        lambda: f"{tried}")
    for number, listing in enumerate(events["restorable"]):
        gaps = [(earlier[1], later[0]) for earlier, later in itertools.pairwise(listing["periods"])
                if not _is_ahead_of_the_rounds(later, listing, events["restorable"][number + 1:])]
        findings.expect(Promise.CONTINUOUS, not gaps, lambda: f"at {listing['end']:.1f} it lacks {gaps}")
        stranded = [as_of for as_of in listing.get("backups", [])
                    if not any(first <= as_of <= last for first, last in listing["periods"])]
        findings.expect(Promise.CONTINUOUS, not stranded, lambda: f"backups end at {stranded}, in no period")
    for earlier, later in itertools.pairwise(events["restorable"]):
        findings.expect(Promise.CONTINUOUS, all(earlier["periods"][i][1] <= later["periods"][i][1] for i in (0, -1)),
                        lambda: f"{earlier} went back to {later}")


def check_lag(events: Events, findings: Findings) -> None:
    """Rounds rightly wait for an outage and `export.rate`, so the times after those do not count."""
    hindrances = [fault for fault in events["fault"] if not fault["tolerated"]] + events["export_queue"]
    for listing in events["restorable"]:
        if not overlaps(listing["start"] - LAG_SECONDS_MAX, listing["end"], hindrances):
            findings.expect_at_most(Promise.LAG, (listing["now"] - listing["periods"][0][1]) / NANOSECONDS,
                                    LAG_SECONDS_MAX, lambda: f"{listing}")


def _is_ahead_of_the_rounds(period: tuple[int, int], listing: dict, later_listings: list[dict]) -> bool:
    """A full may be listed before the round that covers its moment. The rounds must then reach it without a gap."""
    first, last = period
    return first == last and any(start <= listing["periods"][0][0] and last <= end
                                 for later in later_listings for start, end in later["periods"])


def _check_recovered(recovered: dict, events: Events, ledger: Ledger, findings: Findings) -> None:
    as_of = recovered["as_of"]
    promise = Promise.CONTINUOUS if recovered["how"] == "moment" else Promise.PROMOTED
    if "error" in recovered:
        findings.expect(promise, False, lambda: f"{recovered}")
        return
    wrong = differences(rows_at(ledger, tuple(recovered["prefixes"]), as_of), recovered["rows"])
    if as_of < recovered["at_least"]:
        wrong += f" falls short of {recovered['at_least']}"
    findings.expect(promise, not wrong, lambda: f"{recovered['how']} as of {as_of} {wrong}")
