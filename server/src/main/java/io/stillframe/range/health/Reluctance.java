package io.stillframe.range.health;

/**
 * Why a sound node would rather not lead. It hands each lease to a voter that comes earlier here, if there is one. The
 * order is part of the protocol.
 */
public enum Reluctance {
    NONE,
    OUTSIDE_LEAD_ZONES,
    DISTANT
}
