"""Events that last from a `start` to an `end`."""

import math


def overlaps(start, end, events):
    return any(start <= event["end"] and event["start"] <= end for event in events)


def highest_setting(settings, name, start, end):
    """The highest value that a node may have had in that time. Before the first change, it is not known."""
    changes = sorted((item for item in settings if item["name"] == name), key=lambda item: item["start"])
    values, until = [], math.inf
    for change in reversed(changes):
        if change["start"] <= end and start <= until:
            values.append(change["value"])
        until = change["end"]
    return math.inf if start <= until else max(values)
