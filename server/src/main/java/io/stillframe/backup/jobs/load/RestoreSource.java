package io.stillframe.backup.jobs.load;

import io.stillframe.archive.Archive;
import io.stillframe.archive.States;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.work.Renaming;
import io.stillframe.backup.work.Strays;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backups that a restore is to read. Everything here waits for the collection, so it runs on a worker. */
record RestoreSource(Chain chain, @Nullable Configuration configuration, boolean mayLackKeys) {
    private static final long SLICE_BYTES_MIN = 4 << 20;

    /** A key beyond this that grows too long is found only by the load, which then takes its rows back. */
    private static final long RENAMING_TRIED_BYTES = 64 << 20;

    /** Reads manifests and catalogs, and data only of a backup that is noted as damaged. */
    static Archive.State choose(Archive archive, Order order, RestoringCluster cluster) {
        String source = order.collection().cluster();
        States states = order.mode() == RestoreMode.ONLINE ? archive.states().inAHurry() : archive.states();
        Archive.State state = order.mode() == RestoreMode.FOLLOW
                ? states.toFollow(source, order.acceptsIncomplete())
                : states.toRestore(
                        order.asOf() == JobCalls.NEWEST ? null : order.asOf(),
                        source,
                        Renaming.orNone(order.renaming()).sourceOf(order.span()),
                        order.acceptsIncomplete());
        cluster.requireMeant(state.chain(), order, archive);
        if (order.asOf() == JobCalls.NEWEST) {
            archive.requireNoneLost(
                    state.chain(), cluster.savedThrough(state.chain(), order.collection(), Strays.idOf(archive)));
        }
        return state;
    }

    /** Refuses a restore that would bring back nothing under its prefix, or that cannot fit. */
    static RestoreSource examine(Archive archive, Archive.State state, Order order, RestoreSpace space) {
        Chain chain = state.chain();
        Renaming renaming = Renaming.orNone(order.renaming());
        Span saved = renaming.sourceOf(order.span());
        if (!order.restoresAllKeys()) {
            requireSomeKey(archive, chain, saved);
        }
        if (renaming.lengthens()) {
            VersionSource rows = renaming.read(order.span(), span -> archive.liveKeys(chain, span));
            for (long bytes = 0; bytes < RENAMING_TRIED_BYTES && rows.hasNext(); ) {
                bytes += rows.take().logicalBytes();
            }
        }
        // A replacement may have to write every key, and those that it overwrites stay as history.
        space.require(archive, chain, saved);
        return new RestoreSource(chain, archive.configurationOf(chain), state.mayLackKeys());
    }

    /** Cuts the job's span into a few slices for each node, unless they would be too large or small. */
    static RestoreRanges.Division divide(Archive archive, Job job, int nodes, long bytesMax) {
        Chain chain = archive.chain(job.chain(), job.asOf());
        Renaming renaming = Renaming.orNone(job.order().renaming());
        Span span = renaming.sourceOf(job.order().span());
        long spanBytes = span.equals(Span.ALL)
                ? chain.logicalBytes()
                : RestoreSlice.bytesOf(archive.slices(chain, span, bytesMax));
        long sliceBytes = sliceBytes(spanBytes, nodes, bytesMax);
        RangeStarts ofSource = archive.rangesOf(chain).within(span);
        List<RestoreSlice> slices;
        try {
            slices = archive.slices(chain, span, sliceBytes);
        } catch (ArchiveException damage) {
            if (damage.mayPass() || !job.isIrrevocable()) {
                throw damage;
            }
            // The job cannot fail, and one damaged file must not keep all others from being loaded.
            slices = guessSlices(span, spanBytes, ofSource.atMost(Math.toIntExact(spanBytes / sliceBytes)));
        }
        return new RestoreRanges.Division(slices, ofSource)
                .renamed(renaming, job.order().span());
    }

    /** Takes the source's ranges to be of one size. */
    private static List<RestoreSlice> guessSlices(Span span, long spanBytes, RangeStarts cuts) {
        long bytesEach = spanBytes / (cuts.starts().size() + 1);
        List<RestoreSlice> slices = new ArrayList<>();
        Span rest = span;
        for (RangeStarts.Start cut : cuts.starts()) {
            slices.add(new RestoreSlice(rest.withEnd(cut.key()), bytesEach));
            rest = rest.withStart(cut.key());
        }
        slices.add(new RestoreSlice(rest, bytesEach));
        return slices;
    }

    static long sliceBytes(long spanBytes, int nodes, long bytesMax) {
        return Math.min(Math.max(spanBytes / RestoreRanges.LOADED_PER_NODE / nodes, SLICE_BYTES_MIN), bytesMax);
    }

    private static void requireSomeKey(Archive archive, Chain chain, Span span) {
        if (!archive.liveKeys(chain, span).hasNext()) {
            VersionView first = archive.liveKeys(chain, Span.ALL).peek();
            throw new StillframeException(
                    ErrorCode.ERR,
                    "as of %s no key starts with '%s'; %s. Check the prefix, or choose another time"
                            .formatted(
                                    Timestamps.format(chain.asOf()),
                                    span.start(),
                                    first == null ? "there are no keys" : "the first key is '" + first.key() + "'"));
        }
    }
}
