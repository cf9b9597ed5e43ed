"""Compares the feeds with what the writers were told, and then everything else with the feeds."""

import bisect
import collections
import enum
import itertools
from collections.abc import Iterable

from harness.faults.checker.findings import Findings
from harness.faults.checker.periods import overlaps
from harness.faults.feeds.clients import WRITTEN

Events = dict[str, list[dict]]
Version = collections.namedtuple("Version", "key at value expires")


class Promise(enum.Enum):
    WHOLE = "A feed has all of an acknowledged write at its timestamp, all or none of an unknown one, and no other"
    ONCE = "Each version comes once, in order for its key, and has an author"
    RESOLVED = "Resolved never falls, and nothing at or below it comes later, so it cuts no transaction"
    AGREE = "A second feed, and each incremental, has the same versions"
    REVERSE = "A reverse scan equals the forward one, and both equal the history"
    IMPORT = "A feed has exactly the rows of a complete import, and none of a cancelled one"
    ALL_OR_NONE = "A scan or a merged full has all of an import or none, and never none after all"
    MERGED = "A merged full holds exactly the live versions, with their timestamps and deadlines"
    RIGHTS = "A named user is served within its rights only, and a revoked one never"
    HEALS = "Jobs end, and the cluster heals after each fault"


def by_type(events: Iterable[dict]) -> Events:
    grouped = collections.defaultdict(list)
    for event in events:
        grouped[event["type"]].append(event)
    return grouped


def check(events: Events) -> Findings:
    findings = Findings()
    versions = _read_feed(events, "everything", findings)
    written = [version for version in versions if version.key >= WRITTEN[0]]
    history = collections.defaultdict(list)
    for version in written:
        history[version.key].append(version)
    _check_writes(events, written, history, findings)
    _check_copies(events, written, findings)
    _check_snapshots(events, history, findings)
    _check_imports(events, [version for version in versions if version.key < WRITTEN[0]], findings)
    for asked in events["right"]:
        if not asked["error"] or "NOPERM" in asked["error"]:
            allowed = asked["within"] and not asked["revoked"]
            findings.expect(Promise.RIGHTS, allowed == (not asked["error"]), asked.__str__)
    for event in events["fault"] + events["failure"]:
        findings.expect(Promise.HEALS, event["type"] == "fault", event.__str__)
    return findings


def _version(key: str, value: str | None, at: str, expires: str | None = None) -> Version:
    return Version(key, int(at), value, int(expires or 0))


def _live(versions: list[Version], at: int) -> Version | None:
    place = bisect.bisect_right(versions, at, key=lambda version: version.at)
    last = versions[place - 1] if place else None
    return last if last and last.value is not None and not 0 < last.expires <= at else None


def _read_feed(events: Events, name: str, findings: Findings) -> list[Version]:
    versions, newest, resolved = [], {}, 0
    for page in (page for page in events["page"] if page["feed"] == name):
        given = [_version(*words) for words in page["versions"]]
        findings.expect(Promise.RESOLVED, page["resolved"] >= resolved and all(item.at > resolved for item in given),
                        lambda: f"after {resolved} came {page}"[:500])
        for version in given:
            findings.expect(Promise.ONCE, version.at > newest.get(version.key, 0), version.__str__)
            newest[version.key] = version.at
        resolved = page["resolved"]
        versions += given
    return versions


def _check_writes(events: Events, written: list[Version], history: dict, findings: Findings) -> None:
    unclaimed = set(written)
    stamps = {(version.key, version.value): version.at for version in written}
    for write in events["request"]:
        at = int(write["reply"][0]) if "reply" in write else stamps.get(tuple(write["steps"][0][1:]))
        holds = not (at and write.get("error", "").startswith(("UNAVAILABLE", "OVERLOADED")))
        for name, key, *rest in write["steps"] if at else []:
            due = Version(key, at, rest[0] if rest else None, at + int(rest[2]) * 10**6 if "PX" in rest else 0)
            holds &= due in unclaimed or name == "DEL" and not _live(history[key], at - 1)
            unclaimed.discard(due)
        findings.expect(Promise.WHOLE, holds, write.__str__)
    findings.expect(Promise.ONCE, not unclaimed, lambda: f"nobody wrote {list(unclaimed)[:5]}")


def _check_copies(events: Events, written: list[Version], findings: Findings) -> None:
    end = min({page["feed"]: page["resolved"] for page in events["page"]}.values())
    copies = [(0, end, [version for version in _read_feed(events, "written", findings) if version.at <= end])]
    copies += [(backup["after"], backup["at"], _written_in(backup)) for backup in events["incremental"]]
    for after, until, held in copies:
        due = {version for version in written if after < version.at <= until}
        findings.expect(Promise.AGREE, len(held) == len(due) and set(held) == due,
                        lambda: f"({after}, {until}] differs in {list(set(held) ^ due)[:5]}")


def _written_in(backup: dict) -> list[Version]:
    return [_version(*words) for words in backup["versions"] if words[0] >= WRITTEN[0]]


def _check_snapshots(events: Events, history: dict, findings: Findings) -> None:
    def state(start: str, end: str, at: int) -> list[Version]:
        return [live for key in sorted(history) if start <= key < end and (live := _live(history[key], at))]

    for pair in events["scans"]:
        holds = [_version(*row) for row in pair["forward"]] == state(*pair["span"], pair["at"])
        findings.expect(Promise.REVERSE, holds and pair["forward"] == pair["reverse"][::-1], lambda: f"{pair}"[:500])
    for full in events["merged"]:
        held = sorted(_written_in(full), key=lambda version: version.key)
        findings.expect(Promise.MERGED, held == state(*WRITTEN, full["at"]), lambda: f"as of {full['at']}")


def _check_imports(events: Events, imported: list[Version], findings: Findings) -> None:
    outages = [fault for fault in events["fault"] if not fault["tolerated"]]
    for job in events["import"]:
        findings.expect(Promise.HEALS, job["state"] != "refused" or overlaps(job["start"], job["end"], outages),
                        lambda: f"{job['prefix']} was refused, with no outage")
        prefix, rows = job["prefix"], sorted(job["rows"].items()) if job["state"] == "complete" else []
        given = sorted((version.key, version.value) for version in imported if version.key.startswith(prefix))
        findings.expect(Promise.IMPORT, given == rows, lambda: f"{prefix} is {job['state']}, with {len(given)} rows")
        seen = [(scan["at"], scan["count"]) for scan in events["glimpse"] if scan["prefix"] == prefix]
        for full in events["merged"]:
            held = sorted((key, value) for key, value, *_ in full["versions"] if key.startswith(prefix))
            seen.append((full["at"], len(held) if held in ([], rows) else -1))
        for (_, before), (at, count) in itertools.pairwise([(0, 0), *sorted(seen)]):
            findings.expect(Promise.ALL_OR_NONE, count in (0, len(rows)) and count >= before,
                            lambda: f"{prefix} had {before} rows, and {count} at {at}")
        findings.expect(Promise.ALL_OR_NONE, max(seen)[1] == len(rows), lambda: f"{prefix} ends as {max(seen)}")
