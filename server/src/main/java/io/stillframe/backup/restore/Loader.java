package io.stillframe.backup.restore;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Chain;
import io.stillframe.backup.admission.ByteRate;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Work;
import io.stillframe.backup.work.Worker;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The restores on one node. They share one byte rate, and never wait in the export queue. */
public final class Loader {
    private static final int LANES = 8;

    /** A lane holds a block of each backup in its chain, so a long chain gets fewer lanes. */
    private static final int OPEN_BACKUPS_MAX = 400;

    private final Loop loop;
    private final Archives archives;
    private final Function<Request, CompletableFuture<Response>> sender;
    private final ByteRate rate;

    public Loader(Archives archives, Function<Request, CompletableFuture<Response>> sender) {
        this.loop = archives.blocking().loop();
        this.archives = archives;
        this.sender = sender;
        this.rate = new ByteRate(loop);
    }

    public void setRate(long bytesPerSecond) {
        rate.set(bytesPerSecond);
    }

    public Worker start(Work.Load load, Assignment assignment) {
        CompletableFuture<Archive> opened = archives.open(load.location());
        CompletableFuture<Function<Span, RowSource>> sources = opened.thenCompose(archive -> archives.blocking()
                .call(() -> archive.chain(load.chain(), load.asOf()))
                .thenApply(chain -> rowsOf(archive, chain)));
        int lanes = Math.clamp(OPEN_BACKUPS_MAX / load.chain().size(), 1, LANES);
        LoadWorker.Plan plan = new LoadWorker.Plan(new Fence(sender, load.fence()), lanes, sources);
        return new LoadWorker(loop, rate, assignment, plan, () -> archives.close(opened));
    }

    public Worker start(Work.Erase erase, Assignment assignment) {
        Fence fence = new Fence(sender, erase.fence());
        LoadWorker.Plan plan = new LoadWorker.Plan(
                fence, LANES, CompletableFuture.completedFuture(span -> new DeleteRows(fence, span)));
        // Unthrottled, since the span is of no use to anyone until it is empty.
        return new LoadWorker(loop, new ByteRate(loop), assignment, plan, () -> {});
    }

    private Function<Span, RowSource> rowsOf(Archive archive, Chain chain) {
        return span -> new BackupRows(archives.blocking(), archive, chain, span);
    }
}
