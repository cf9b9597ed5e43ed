package io.stillframe.backup.readback;

import io.stillframe.archive.ReadBack;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the live nodes read one backup back, a span at a time each. Any node can read any span, so one that fails, or is
 * of a release that knows no such call, only loses its turn.
 */
final class SpreadReading {
    private static final Duration TICK = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = PartChecker.TURN.multipliedBy(6);
    /** Ticks in a row in which calls failed and none worked. It then gives up, to say why, and is started again later. */
    private static final int FAILED_TICKS_MAX = 6;

    private final Term term;
    private final Consumer<Key> onProgress;
    private final NavigableMap<Key, PartChecker.CheckPart> waiting = new TreeMap<>();
    private final Map<Integer, Key> startsByNode = new TreeMap<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private @Nullable String trouble;
    private int failedTicks;

    /** Now and then {@code onProgress} is told a key before which all has been read. */
    SpreadReading(Term term, Location location, String backupId, List<Span> spans, Consumer<Key> onProgress) {
        this.term = term;
        this.onProgress = onProgress;
        spans.forEach(span -> waiting.put(span.start(), new PartChecker.CheckPart(location, backupId, span, 0)));
    }

    /** Completing the future from outside stops the reading. */
    CompletableFuture<Void> start() {
        Loop.Timer ticking = term.cluster().loop().repeat(TICK, this::tick);
        finished.whenComplete((_, _) -> ticking.cancel());
        handOut();
        return finished;
    }

    private void tick() {
        if (term.leader().ended().isDone()) {
            finished.cancel(false);
        } else if (trouble != null && ++failedTicks > FAILED_TICKS_MAX) {
            fail(trouble);
        } else {
            noteProgress();
            handOut();
        }
    }

    /** In a random order, so that small backups are spread too, and no failing node is always the first. */
    private void handOut() {
        List<NodeStatus> idle = term.leader().nodes().stream()
                .filter(node -> node.live() && !startsByNode.containsKey(node.id()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(idle, term.random());
        idle.forEach(node -> giveNext(node.id()));
    }

    private void giveNext(int node) {
        if (waiting.isEmpty() || finished.isDone()) {
            return;
        }
        PartChecker.CheckPart part = waiting.pollFirstEntry().getValue();
        startsByNode.put(node, part.span().start());
        term.cluster().call(node, part, TIMEOUT).whenComplete((checked, failure) -> {
            startsByNode.remove(node);
            if (failure == null) {
                onChecked(node, part, checked);
            } else {
                waiting.put(part.span().start(), part);
                trouble = "backup " + part.backupId() + " could not be read back: node " + node + ": "
                        + Futures.messageOf(failure);
            }
        });
    }

    private void onChecked(int node, PartChecker.CheckPart part, PartChecker.Checked checked) {
        trouble = null;
        failedTicks = 0;
        if (!checked.done()) {
            waiting.put(
                    part.span().start(),
                    new PartChecker.CheckPart(part.location(), part.backupId(), part.span(), checked.sections()));
        }
        if (checked.damage() != null) {
            fail(ReadBack.refusal(part.backupId(), checked.damage()));
        } else if (waiting.isEmpty() && startsByNode.isEmpty()) {
            finished.complete(null);
        } else {
            giveNext(node);
        }
    }

    private void fail(String reason) {
        noteProgress();
        finished.completeExceptionally(new StillframeException(ErrorCode.ERR, reason));
    }

    private void noteProgress() {
        if (!finished.isDone() && term.leader().isLeading()) {
            Stream.concat(
                            startsByNode.values().stream(),
                            waiting.keySet().stream().limit(1))
                    .min(Comparator.naturalOrder())
                    .ifPresent(onProgress);
        }
    }
}
