package io.stillframe.feed;

import io.stillframe.backup.admission.Permit;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.feed.ChangeReader.ReadStretches;
import io.stillframe.history.Break;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one call's stretches in order, over as many turns in the export queue as that takes. One thread uses it at a time. */
final class Reading {
    /** A stretch once it is ready: either its finding, or the keys at its start that can be read. */
    sealed interface Ready {}

    record Known(Finding finding) implements Ready {}

    record Unread(Stretch stretch, Span open, List<Break> periods) implements Ready {
        /** Where the stretch goes on after its open keys, if it does. */
        @Nullable
        Cursor rest() {
            return open.endsBefore(stretch.span()) ? Cursor.at(open.end()) : null;
        }

        Finding found(List<Version> versions, @Nullable Cursor resume) {
            return new Finding.Changes(versions, resume, Stretch.unknownRepairsFrom(periods));
        }
    }

    private final ReadStretches call;
    private final List<Ready> stretches;
    private final List<Finding> findings = new ArrayList<>();
    private int versionsLeft;
    private int bytesLeft;

    /** These two are of the stretch that is being read. */
    private List<Version> versions = new ArrayList<>();

    private @Nullable Cursor resume;

    Reading(ReadStretches call, List<Ready> stretches) {
        this.call = call;
        this.stretches = stretches;
        versionsLeft = call.versions();
        bytesLeft = call.bytes();
    }

    boolean isUrgent() {
        return call.urgent();
    }

    boolean wantsPermit() {
        return nextToRead() != null;
    }

    /** Runs on a worker, and returns whether to go on. It throws only if nothing has been found yet. */
    boolean readWith(Permit permit) {
        try {
            for (Unread next = nextToRead(); next != null && permit.hasBytesLeft(); next = nextToRead()) {
                read(permit, next);
            }
            return true;
        } catch (StillframeException e) {
            if (findings.isEmpty() && versions.isEmpty()) {
                throw e;
            }
            return false;
        }
    }

    List<Finding> finish() {
        if (resume != null) {
            endStretch(resume);
        }
        return findings;
    }

    private @Nullable Unread nextToRead() {
        while (findings.size() < stretches.size()) {
            switch (stretches.get(findings.size())) {
                case Known(Finding finding) -> findings.add(finding);
                case Unread unread -> {
                    return versionsLeft > 0 && bytesLeft > 0 ? unread : null;
                }
            }
        }
        return null;
    }

    private void read(Permit permit, Unread unread) {
        Page page = readPage(permit, unread);
        for (Version version : withoutUndone(page.versions(), unread.periods(), permit)) {
            bytesLeft -= version.logicalBytes();
            if (bytesLeft < 0 && !(call.mayOverflow() && versionsLeft == call.versions())) {
                resume = new Cursor(version.key(), version.timestamp() - 1);
                return;
            }
            versions.add(version);
            versionsLeft--;
        }
        resume = page.resume();
        if (resume == null) {
            endStretch(unread.rest());
        }
    }

    private static List<Version> withoutUndone(List<Version> found, List<Break> periods, Permit permit) {
        List<Version> kept = new ArrayList<>(found.size());
        for (int i = 0; i < found.size(); i++) {
            Version version = found.get(i);
            Version next = i + 1 < found.size() ? found.get(i + 1) : null;
            LongPredicate isReplacedBy = time -> next == null
                    ? permit.isReplacedBy(version, time)
                    : next.key().equals(version.key()) && next.timestamp() <= time;
            if (periods.isEmpty() || periods.stream().noneMatch(period -> period.hides(version, isReplacedBy))) {
                kept.add(version);
            }
        }
        return kept;
    }

    private Page readPage(Permit permit, Unread unread) {
        try {
            return permit.readPart(
                    resume == null
                            ? new Cursor(unread.open().start(), unread.stretch().from())
                            : resume,
                    unread.open().end(),
                    Selection.changes(unread.stretch().from(), call.to()),
                    new PageLimits(bytesLeft, versionsLeft));
        } catch (DamagedStoreException _) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "a replica is damaged, and is being replaced");
        }
    }

    private void endStretch(@Nullable Cursor rest) {
        findings.add(((Unread) stretches.get(findings.size())).found(versions, rest));
        versions = new ArrayList<>();
        resume = null;
    }
}
