package io.stillframe.protocol;

/** Why a request failed. The order is part of the protocol: add new codes last. */
public enum ErrorCode {
    /** A bad request. Nothing was written. */
    ERR,
    /** No longer given. It keeps its place, and old receipts may hold it. */
    CROSSGROUP,
    /** A key, value, request or reply is over its limit. Nothing was written. */
    TOOLARGE,
    /** The timestamp is older than the retained history. */
    TOOOLD,
    /** Nothing was written; safe to retry. */
    UNAVAILABLE,
    /** Nothing was written; safe to retry after a pause. */
    OVERLOADED,
    /** The write happened once or not at all. */
    UNKNOWN,
    /** The caller's role does not allow this. Nothing was written. */
    NOPERM,
    /** The timestamp is well ahead of the node's clock. Nothing was written. */
    FUTURE,
    /** The keys are being restored. Nothing was written. */
    RESTORING,
    /** Internal: this node does not lead, or does not hold, the range. Ask another. */
    NOT_HERE,
    /** Internal: the write was issued more than the retry window ago. This attempt wrote nothing. */
    ISSUED_TOO_LONG_AGO,
    /** Internal: a write that this one follows has not been applied. This attempt wrote nothing. */
    OUT_OF_ORDER,
    /** Internal: a retry is not worth it, as when too many of the range's nodes have full disks. Callers see UNAVAILABLE. */
    DISK_FULL,
    /** The write's own deadline has passed. It was not applied, and never will be. */
    EXPIRED,
    /** No longer given. It keeps its place. */
    NOT_UPGRADED,
    /** Internal: a transaction holds some of the keys. This attempt wrote nothing. Only nodes see it. */
    KEYS_HELD,
    /** Internal: a write across ranges expired before it could be decided. This attempt wrote nothing. Callers see UNAVAILABLE. */
    OUT_OF_TIME
}
