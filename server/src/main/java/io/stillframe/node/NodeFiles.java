package io.stillframe.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.environment.Release;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Founding;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.TickNote;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes a node's small files on one thread, in order. Futures complete on the control loop. */
final class NodeFiles {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final NodeDisk disk;
    private final Executor worker;
    private final Loop loop;
    private @Nullable ClusterView unsavedView;
    private CompletableFuture<Void> viewWrite = CompletableFuture.allOf();
    private @Nullable String viewFailure;
    private Loop.@Nullable Timer viewRetry;
    private volatile @Nullable ClusterView viewOnDisk;
    private volatile int heldRelease;
    private volatile boolean onProbation;
    private volatile SavedTimelines timelinesAtStart =
            new SavedTimelines(Identity.FORMAT, List.of(), 0, null, null, null);

    // These belong to the worker.
    private @Nullable Identity identityOnDisk;
    private int format = Identity.FORMAT;
    private boolean probationIsUnsure;

    /** The identity file is not what was written. */
    static final class DamagedIdentityException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedIdentityException(Throwable cause) {
            super("the identity file is damaged", cause);
        }
    }

    /** Work that may wait for the disk. */
    interface DiskTask<T> {
        T run() throws IOException;
    }

    /** What the disk held at the start. */
    record Saved(Identity identity, @Nullable ClusterView view, boolean removalIsProved) {}

    /** Release 0.7.0 could mark its own node as removed without proof, and saved no flag. */
    record SavedView(int format, ClusterView view, boolean removalIsProved) {}

    record SavedHold(int format, int release) {}

    /** Releases up to 0.5.0 saved no time, and those up to 0.7.0 no {@code oldTimesEnd}. */
    record SavedTimelines(
            int format,
            List<Charter> timelines,
            long time,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            UnsettledPeriod doubt,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long oldTimesEnd,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            TickNote ticks) {}

    NodeFiles(NodeDisk disk, Executor worker, Loop loop) {
        this.disk = disk;
        this.worker = worker;
        this.loop = loop;
    }

    <T> CompletableFuture<T> run(DiskTask<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        worker.execute(() -> {
            try {
                result.complete(task.run());
            } catch (IOException | RuntimeException failure) {
                result.completeExceptionally(failure);
            }
        });
        return Futures.on(loop, result);
    }

    /**
     * Gives an empty disk its token before anyone can hear of it. A disk that has yet to join gets a new one at a new
     * address, since it may be one of many made from an image.
     */
    CompletableFuture<Saved> load(Identity blank) {
        return run(() -> {
            byte[] content = disk.read(NodeDisk.Item.IDENTITY);
            Identity identity = content == null ? null : parseIdentity(content);
            if (identity != null && identity.format() == Identity.FORMAT_ON_PROBATION) {
                onProbation = true;
                identity = identity.inFormat(Identity.FORMAT_WITH_LOG_NOTES);
            }
            identityOnDisk = identity;
            format = identity == null ? format : identity.format();
            SavedView peers = readIfSound(NodeDisk.Item.PEERS, SavedView.class, "peers");
            ClusterView view = peers == null ? null : peers.view();
            viewOnDisk = view;
            if (identity == null
                    || (identity.founding() == null && !Objects.equals(identity.address(), blank.address()))) {
                disk.claim();
                disk.noteLogPosition(0);
                identity = blank;
                write(identity);
            } else if (content != null && !CheckedFile.hasChecksum(content)) {
                requireOwnId(identity, view);
                write(identity);
            }
            if (view != null) {
                raiseFormat(Identity.FORMAT_AFTER_UPGRADE);
            }
            heldRelease = readHold();
            SavedTimelines timelines = readIfSound(NodeDisk.Item.TIMELINES, SavedTimelines.class, "timelines");
            timelinesAtStart = Objects.requireNonNullElse(timelines, timelinesAtStart);
            return new Saved(identity, view, peers != null && peers.removalIsProved());
        });
    }

    /** The peers come first, since a member cannot start without them. */
    CompletableFuture<Identity> enrol(Identity identity, ClusterView view) {
        return run(() -> {
            write(view);
            write(identity);
            return identity;
        });
    }

    /** Blocks. */
    void write(Identity identity) throws IOException {
        write(identity, format, onProbation);
    }

    private void write(Identity identity, int newFormat, boolean probation) throws IOException {
        int shown = probation && newFormat == Identity.FORMAT_WITH_LOG_NOTES ? Identity.FORMAT_ON_PROBATION : newFormat;
        disk.write(NodeDisk.Item.IDENTITY, CheckedFile.encode(identity.inFormat(shown)));
        identityOnDisk = identity;
        format = newFormat;
        onProbation = probation;
    }

    boolean isOnProbation() {
        return onProbation;
    }

    /** Only once the log has been opened. */
    CompletableFuture<Void> setOnProbation(boolean probation) {
        return run(() -> {
                    // A write that fails may have taken effect, so the next one must not be skipped.
                    if (probation != onProbation || probationIsUnsure) {
                        probationIsUnsure = true;
                        onProbation = true;
                        write(Objects.requireNonNull(identityOnDisk), format, probation);
                        probationIsUnsure = false;
                    }
                    return probation;
                })
                .thenAccept(_ -> {});
    }

    /** Saves the view soon, and tries until it has. If several come during one write, only the last is saved. */
    void saveView(ClusterView view) {
        unsavedView = view;
        saveUnsavedView();
    }

    /** The same, but tells how the first try went. */
    CompletableFuture<Void> saveViewNow(ClusterView view) {
        unsavedView = view;
        CompletableFuture<Void> ended = new CompletableFuture<>();
        viewWrite = ended;
        return run(() -> write(view)).thenAccept(_ -> {}).whenComplete((_, failure) -> {
            if (failure == null) {
                viewFailure = null;
                unsavedView = view.equals(unsavedView) ? null : unsavedView;
                loop.execute(this::saveUnsavedView);
            } else {
                onViewFailure(Futures.messageOf(failure));
            }
            ended.complete(null);
        });
    }

    private void onViewFailure(String reason) {
        if (viewFailure == null) {
            LOG.warn("Could not save the peers and settings, and will try again: {}", reason);
        }
        viewFailure = reason;
        if (viewRetry != null) {
            viewRetry.cancel();
        }
        viewRetry = loop.schedule(RETRY_PAUSE, this::saveUnsavedView);
    }

    private void saveUnsavedView() {
        if (unsavedView != null && viewWrite.isDone()) {
            saveViewNow(unsavedView);
        }
    }

    /** The view that a restart would find, if any. */
    @Nullable
    ClusterView viewOnDisk() {
        return viewOnDisk;
    }

    /**
     * After an upgrade, a node of an earlier release can only be one that was replaced, or one on an old copy of its disk.
     * Before the upgrade to 0.7.1 has ended, its nodes may have older peers, whose ways this one lacks. Any thread may ask.
     */
    Hello.Support formats() {
        ClusterView view = viewOnDisk;
        if (view == null) {
            return Hello.FORMAT;
        }
        if (view.release() >= Release.V0_8_1) {
            return Hello.FORMAT_SINCE_V081;
        }
        return view.release() >= Release.V0_8_0 || view.release() < Release.V0_7_1
                ? Hello.FORMAT_SINCE_V080
                : Hello.FORMAT;
    }

    /** Completes when the write of a view that is under way has ended, well or not. */
    CompletableFuture<Void> afterViewWrite() {
        return viewWrite.copy();
    }

    List<String> warnings() {
        return viewFailure == null
                ? List.of()
                : List.of("cannot save the cluster's users, settings and members, and would start with older ones: "
                        + viewFailure);
    }

    boolean holdsUpgrade() {
        return heldRelease == nextRelease();
    }

    private int nextRelease() {
        ClusterView view = viewOnDisk;
        return view == null ? Release.CURRENT : Release.after(view.release());
    }

    CompletableFuture<Void> holdUpgrade() {
        return run(() -> {
                    SavedHold hold = new SavedHold(Identity.FORMAT, nextRelease());
                    disk.write(NodeDisk.Item.UPGRADE_HOLD, CheckedFile.encode(hold));
                    return hold;
                })
                .thenAccept(saved -> heldRelease = saved.release());
    }

    /** A damaged file holds too, since finalizing cannot be undone. */
    private int readHold() throws IOException {
        byte[] content = disk.read(NodeDisk.Item.UPGRADE_HOLD);
        try {
            return content == null
                    ? 0
                    : CheckedFile.decode(content, SavedHold.class).release();
        } catch (IOException _) {
            return nextRelease();
        }
    }

    /** What {@link #load} found. */
    SavedTimelines timelinesAtStart() {
        return timelinesAtStart;
    }

    CompletableFuture<Void> saveTimelines(
            List<Charter> timelines,
            long time,
            @Nullable UnsettledPeriod doubt,
            @Nullable Long oldTimesEnd,
            @Nullable TickNote ticks) {
        return run(() -> {
                    disk.write(
                            NodeDisk.Item.TIMELINES,
                            CheckedFile.encode(
                                    new SavedTimelines(Identity.FORMAT, timelines, time, doubt, oldTimesEnd, ticks)));
                    return timelines;
                })
                .thenAccept(_ -> {});
    }

    /** Keeps out the releases that would misread what this node may now store. */
    private void shutOutEarlierReleases(ClusterView view) throws IOException {
        raiseFormat(
                switch (Release.oldestAt(view.release())) {
                    case Release.V0_8_1 -> Identity.FORMAT_OF_V081;
                    case Release.V0_8_0 -> Identity.FORMAT_OF_V080;
                    default -> Identity.FORMAT_AFTER_UPGRADE;
                });
    }

    /** Blocks. The node reports its saved step only after this, so its directory is then fenced if that step says so. */
    void noteLogOpened() throws IOException {
        raiseFormat(Identity.FORMAT_WITH_LOG_NOTES);
        ClusterView view = viewOnDisk;
        if (view != null) {
            shutOutEarlierReleases(view);
        }
    }

    private void raiseFormat(int least) throws IOException {
        if (format < least) {
            write(Objects.requireNonNull(identityOnDisk), least, onProbation);
        }
    }

    private ClusterView write(ClusterView view) throws IOException {
        shutOutEarlierReleases(view);
        disk.write(NodeDisk.Item.PEERS, CheckedFile.encode(new SavedView(Identity.FORMAT, view, true)));
        viewOnDisk = view;
        return view;
    }

    /** Null if the list is missing or damaged, since the cluster sends it again. */
    private <T> @Nullable T readIfSound(NodeDisk.Item item, Class<T> type, String what) throws IOException {
        byte[] content = disk.read(item);
        if (content == null) {
            return null;
        }
        T list;
        try {
            list = CheckedFile.decode(content, type);
        } catch (IOException damaged) {
            LOG.warn("The list of {} is damaged, and will be fetched again: {}", what, damaged.getMessage());
            return null;
        }
        if (!CheckedFile.hasChecksum(content)) {
            disk.write(item, CheckedFile.encode(list));
        }
        return list;
    }

    /** What can be checked of a file without a checksum. Under a wrong id, a node would make sound disks look old. */
    private static void requireOwnId(Identity identity, @Nullable ClusterView view) throws DamagedIdentityException {
        Founding founding = identity.founding();
        if (founding != null
                && Stream.concat(founding.founders().stream(), view == null ? Stream.of() : view.members().stream())
                        .anyMatch(identity::isContradictedBy)) {
            throw new DamagedIdentityException(new IOException("its id and its token do not belong together"));
        }
    }

    private static Identity parseIdentity(byte[] saved) throws IOException {
        Identity identity;
        try {
            identity = CheckedFile.decode(saved, Identity.class);
        } catch (IOException malformed) {
            throw new DamagedIdentityException(malformed);
        }
        if (identity.format() < Identity.FORMAT || identity.format() > Identity.FORMAT_OF_V081) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the data directory has format %d, and this Stillframe reads up to %d; run the version that wrote it"
                            .formatted(identity.format(), Identity.FORMAT_OF_V081));
        }
        return identity;
    }
}
