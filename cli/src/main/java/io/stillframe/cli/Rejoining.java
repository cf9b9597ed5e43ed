package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.RejoinCalls.Dropped;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** {@code restore --follow --rejoin}: has the cluster close, saves the writes that its successor lacks, and only then lets the job drop them. */
record Rejoining(ClusterAction command, Path path) {
    private static final int PAGE_VERSIONS = 10_000;
    private static final int LANES_PER_NODE = 2;

    /** Each holds a page. */
    private static final int LANES_MAX = 32;

    private static final Duration OUTAGE_MAX = Duration.ofMinutes(1);

    record Receipt(
            long job,
            long droppedVersions,
            String successor,
            @Timestamp long forkedAt,
            boolean mayLackDeletes) {}

    void run(RejoinCalls.StartRejoin start, boolean detach) throws IOException, InterruptedException {
        Remote cluster = command.cluster();
        JobInfo job;
        Receipt receipt;
        String caveat;
        try (DroppedFile file = new DroppedFile(path)) {
            job = cluster.call(start);
            Dropped dropped = awaitClosed(job.job());
            caveat = caveatOf(dropped);
            try {
                if (dropped.mayLackDeletes()) {
                    file.warn(caveat);
                }
                save(dropped, file);
                file.publish();
            } catch (IOException | StillframeException e) {
                throw new Failure(
                        "the writes could not be saved: %s\nNothing has been dropped, and the cluster is closed. Repeat the command. To start afresh, first run `stillframe job cancel %d`. After that, `stillframe reopen` would serve the keys again."
                                .formatted(e.getMessage(), job.job()));
            }
            receipt = new Receipt(
                    job.job(), file.versions(), dropped.successor(), dropped.forkedAt(), dropped.mayLackDeletes());
        }
        String saved = "Saved %s versions to %s: the writes after %s, which cluster %s lacks."
                        .formatted(
                                Text.count(receipt.droppedVersions()),
                                path,
                                Timestamps.format(receipt.forkedAt()),
                                receipt.successor())
                + (caveat.isEmpty() ? "" : "\n" + caveat);
        try {
            job = cluster.call(new RejoinCalls.ConfirmSaved(job.job()));
        } catch (StillframeException e) {
            throw new Failure(saved + " Keep that file. The job may not have been told: " + e.getMessage()
                    + "\nIf `stillframe status` says that it waits, repeat the command with another file.");
        }
        if (!detach) {
            command.note(saved);
            JobWatch.requireComplete(JobWatch.await(cluster, job, command.err()));
        }
        command.answer(
                receipt,
                () -> detach
                        ? saved
                                + "\nJob %d drops them, and follows that cluster. See: stillframe job show %d"
                                        .formatted(receipt.job(), receipt.job())
                        : "Job " + receipt.job() + " has been promoted.");
    }

    /** What the file cannot show, or nothing if it has every write. */
    private static String caveatOf(Dropped dropped) {
        String from = Timestamps.format(dropped.from());
        if (dropped.mayLackDeletes()) {
            return "Deletes may be missing: neither the history nor the backups have the state at the fork. If a key was deleted here up to %s, and the successor has written or deleted it too or never had it, that delete is not listed. Of other keys, only the net change up to then is listed."
                    .formatted(from);
        }
        return dropped.older() == null
                ? ""
                : "Up to %s, only each key's net change is listed, since the history is gone.".formatted(from);
    }

    private Dropped awaitClosed(long job) throws InterruptedException {
        try (ProgressBar bar = new ProgressBar(command.err())) {
            for (Polling polling = new Polling(); ; polling.pause()) {
                RejoinCalls.Rejoining shown = command.cluster().call(new RejoinCalls.ShowRejoin(job));
                if (shown.dropped() != null) {
                    return shown.dropped();
                }
                if (shown.job().state().isFinal()) {
                    JobWatch.requireComplete(shown.job());
                    throw new Failure("job " + job + " has ended.");
                }
                bar.show(0, "job " + job + ", " + JobText.brief(shown.job()));
            }
        }
    }

    /** Each lane takes whole parts, so every key's versions stay in order. */
    private void save(Dropped dropped, DroppedFile file) throws IOException, InterruptedException {
        Remote cluster = command.cluster();
        List<String> nodes = cluster.call(new Admin.GetStatus()).nodes().stream()
                .filter(NodeStatus::live)
                .map(NodeStatus::addr)
                .toList();
        Queue<Span> parts = new ConcurrentLinkedQueue<>(dropped.older() == null ? List.of(Span.ALL) : dropped.parts());
        int total = parts.size();
        int lanes = Math.clamp((long) LANES_PER_NODE * nodes.size(), 1, Math.min(LANES_MAX, total));
        // The nodes' own addresses may be of no use from here.
        List<String> addresses = Stream.concat(Stream.of(cluster.servingNode()), nodes.stream())
                .distinct()
                .toList();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try (ProgressBar bar = new ProgressBar(command.err())) {
            CompletionService<Boolean> running = new ExecutorCompletionService<>(threads);
            for (int lane = 0; lane < lanes; lane++) {
                Lane own = new Lane(cluster, addresses, lane);
                var _ = running.submit(() -> own.save(parts, dropped, file));
            }
            for (int left = lanes; left > 0; ) {
                bar.show(
                        Math.max(0, total - parts.size() - left) / (double) total,
                        "saved " + Text.count(file.versions()) + " versions");
                Future<Boolean> ended = running.poll(200, TimeUnit.MILLISECONDS);
                if (ended != null) {
                    ended.get();
                    left--;
                }
            }
        } catch (ExecutionException e) {
            throw new IOException(Futures.messageOf(requireNonNull(e.getCause())), e);
        } finally {
            threads.shutdownNow();
        }
    }

    /** Asks one node, and goes on to the next when that fails. */
    private static final class Lane {
        private final Remote cluster;
        private final List<String> addresses;
        private int turn;

        Lane(Remote cluster, List<String> addresses, int turn) {
            this.cluster = cluster;
            this.addresses = addresses;
            this.turn = turn;
        }

        boolean save(Queue<Span> parts, Dropped dropped, DroppedFile file) throws IOException, InterruptedException {
            for (Span part; (part = parts.poll()) != null; ) {
                if (dropped.older() != null) {
                    saveOlder(dropped.older(), part, file);
                }
                saveChanges(dropped, part, file);
            }
            return true;
        }

        private void saveOlder(RejoinCalls.Older older, Span part, DroppedFile file)
                throws IOException, InterruptedException {
            for (Key next = part.start(); next != null; ) {
                RejoinCalls.OlderPage page = ask(new RejoinCalls.ReadOlder(older, part.withStart(next)));
                file.add(page.versions());
                next = page.resume();
            }
        }

        private void saveChanges(Dropped dropped, Span part, DroppedFile file)
                throws IOException, InterruptedException {
            ChangePage page = null;
            do {
                page = ask(new RejoinCalls.ReadDropped(new ReadChanges(
                        part, dropped.from(), page == null ? null : page.cursor(), PAGE_VERSIONS, false)));
                if (page.awaitsRestore()) {
                    throw new Failure("another command has saved them, and the job has gone on");
                }
                file.add(page.versions());
            } while (page.resolved() < dropped.until());
        }

        private <R> R ask(Call<R> call) throws InterruptedException {
            for (Polling outage = new Polling(); ; outage.pause()) {
                try {
                    return cluster.callNode(addresses.get(turn % addresses.size()), call);
                } catch (StillframeException e) {
                    if (!Futures.isTransient(e) || outage.hasLasted(OUTAGE_MAX)) {
                        throw e;
                    }
                    turn++;
                }
            }
        }
    }
}
