"""The keys that clients use. A few are hot, so that clients collide, and they lie far apart, in different ranges."""

import itertools
import random

from harness.faults.record import EXPIRING_PREFIX, GROUP_PREFIX, PLAIN_PREFIX, RESTORED_PREFIX

REGISTERS = [f"{PLAIN_PREFIX}{number:04}" for number in range(1000)]
HOT_REGISTERS = REGISTERS[::50]
COUNTERS = [f"{key}/count" for key in REGISTERS[25::100]]
# The bank. Money only moves between these, and every second payment also credits the last.
ACCOUNTS = [f"{key}/balance" for key in REGISTERS[10::80]]
FEES = ACCOUNTS[-1]
# Money comes in multiples of this, plus a far smaller unique number.
COIN = 10**10
GROUPS = [f"{GROUP_PREFIX}{number:02}}}" for number in range(24)]
GROUP_REGISTERS = "abc"
GROUP_COUNTERS = "xy"
# Holds a word, so that each increment of it fails.
GROUP_WORD = "w"
# Mostly absent. Clients set and delete them while others watch.
LOCKS = [group + "l" for group in GROUPS[::12]]
# Together they pass the 16 KiB that a receipt keeps of a reply. Each is small beside the lowest export rate.
BULKY = [f"{GROUP_PREFIX}-}}{number}" for number in range(9)]
BULKY_BYTES = 2000
LEASES = [f"{EXPIRING_PREFIX}{number}" for number in range(8)]

RESTORED = [f"{RESTORED_PREFIX}{number:04}" for number in range(200)]

BOUNDARIES = REGISTERS[40::80] + GROUPS[::6] + RESTORED[::70] + LEASES[::3]
# One in each range of the registers. Writes to them are meant to fail.
NEVER_WRITTEN = [f"{key}/never" for key in REGISTERS[40::80]]

_numbers = itertools.count(1)


def unique():
    """A value, or an amount to add, that no other write has. By it the checker tells which write made a version."""
    return str(next(_numbers))


def money(coins: int) -> int:
    """An even amount that no other write has."""
    return coins * COIN + 4 * int(unique()) + 2


def fee(amount: int) -> int:
    """It is odd, and so is the rest of the amount. So neither equals any other write's amount."""
    return COIN + amount % COIN // 2


def registers(count: int) -> list[str]:
    """Different ones, mostly in different ranges."""
    return random.sample(HOT_REGISTERS if random.random() < 0.7 else REGISTERS, count)


def register():
    return random.choice(HOT_REGISTERS if random.random() < 0.7 else REGISTERS)


def in_one_group(names):
    group = random.choice(GROUPS)
    return [group + name for name in names]


def prefix_end(prefix):
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)
