package io.stillframe.node;

import io.stillframe.disk.Folders;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Founding;
import io.stillframe.meta.calls.Internal;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a {@code set-aside-N} folder that keeps its own cluster from getting whole. It may be the last copy of
 * something, so it goes only if the disk has no room for a replica that no other node can take, and every range has a
 * sound majority without it. See {@code journal/bugs/set-aside-data-blocks-the-rebuild.md}.
 */
final class SetAsideData {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideData.class);
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Path root;
    private final NodeFiles.DiskTask<DiskUse> disk;
    private final Executor worker;

    private SetAsideData(Cluster cluster, Path root, NodeFiles.DiskTask<DiskUse> disk, Executor worker) {
        this.cluster = cluster;
        this.root = root;
        this.disk = disk;
        this.worker = worker;
    }

    static void watch(Cluster cluster, Path root, NodeFiles.DiskTask<DiskUse> disk, Executor worker) {
        SetAsideData data = new SetAsideData(cluster, root, disk, worker);
        cluster.loop().execute(data::review);
    }

    private void review() {
        Futures.on(cluster.loop(), CompletableFuture.<@Nullable Path>supplyAsync(this::findObstacle, worker))
                .thenCompose(folder -> folder == null ? CompletableFuture.completedFuture(null) : deleteIfSpare(folder))
                .whenCompleteAsync((_, _) -> cluster.loop().schedule(PERIOD, this::review), cluster.loop());
    }

    private CompletableFuture<Void> deleteIfSpare(Path folder) {
        return cluster.callLeader(new Internal.AskRedundancy(cluster.nodeId()))
                .thenAcceptAsync(
                        ranges -> {
                            if (ranges.needsAsker() && ranges.hasSoundMajorities()) {
                                delete(folder);
                            }
                        },
                        worker);
    }

    private @Nullable Path findObstacle() {
        try (Stream<Path> paths = Files.list(root)) {
            Path folder = paths.filter(path -> path.getFileName().toString().matches("set-aside-\\d+"))
                    .filter(this::holdsOwnData)
                    .sorted()
                    .findFirst()
                    .orElse(null);
            return folder != null && disk.run().nearlyFull() ? folder : null;
        } catch (IOException failure) {
            LOG.warn("Could not look for set-aside data: {}", failure.toString());
            return null;
        }
    }

    /** Whether the folder takes room on this disk, and is known to be from this cluster. */
    private boolean holdsOwnData(Path folder) {
        try {
            Founding founding = CheckedFile.decode(Files.readAllBytes(folder.resolve("identity.json")), Identity.class)
                    .founding();
            return founding != null
                    && founding.clusterId().equals(cluster.clusterId())
                    && Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)
                    && Files.getFileStore(folder).equals(Files.getFileStore(root));
        } catch (IOException _) {
            return false;
        }
    }

    private static void delete(Path folder) {
        LOG.warn("Deleting {}: the rebuild needs its room, and every range has a sound majority without it", folder);
        try {
            Folders.deleteTree(folder);
        } catch (IOException failure) {
            LOG.warn("Could not delete {}: {}", folder, failure.toString());
        }
    }
}
