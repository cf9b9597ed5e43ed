package io.stillframe.archive;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One unfinished merge. Any thread, of any process, may merge any slice, also one that another is merging: the first
 * <i>receipt</i> counts, and the others' files are leftovers. Whoever finds all receipts may complete the backup.
 */
public final class Merge {
    /** It sorts after the data files, so that listing the receipts passes over none of those. */
    private static final String RECEIPT = "slice-";

    private static final Pattern RECEIPT_NAME = Pattern.compile(RECEIPT + "\\d+");

    record Receipt(List<Piece> pieces) {}

    private final MergedFulls merges;
    private final Archive archive;
    private final MergePlan plan;
    private final Chain chain;
    private final LastingRead read;

    Merge(MergedFulls merges, MergePlan plan, Chain chain) {
        this.merges = merges;
        this.plan = plan;
        this.chain = chain;
        archive = merges.archive;
        read = new LastingRead(archive, chain);
    }

    public String id() {
        return plan.id();
    }

    public long asOf() {
        return plan.asOf();
    }

    public int slices() {
        return plan.slices();
    }

    /** The keys and values that it reads. */
    public long bytes() {
        return plan.bytes();
    }

    /** The numbers, from 0, of the slices without a receipt. */
    public List<Integer> slicesLeft() {
        Set<String> done = merges.destination.listAfter(Layout.folderOf(id()), RECEIPT).stream()
                .filter(RECEIPT_NAME.asMatchPredicate())
                .collect(Collectors.toSet());
        return IntStream.range(0, slices())
                .filter(slice -> !done.contains(RECEIPT + slice))
                .boxed()
                .toList();
    }

    /** If the slice has a receipt by now, there is nothing to do for it. */
    public MergeSlice slice(int number, long readAheadBytes, RandomGenerator random) {
        boolean isDone = merges.destination.read(receiptOf(number), 0, 1) != null;
        requireGoingOn();
        Span span = isDone ? null : plan.spanOf(number);
        return new MergeSlice(
                span == null ? null : new StateReader(archive, read, span, readAheadBytes).checkingWholePieces(),
                span == null ? Span.ALL : span,
                () -> archive.newFile(id(), random),
                pieces -> {
                    if (!isDone) {
                        storeReceipt(number, pieces);
                    }
                });
    }

    /**
     * Lists the backup, once every slice has a receipt. It may be repeated or raced.
     *
     * @param ranges those of its cluster; null to keep those of the full that it is merged from
     * @throws BackupRejected if it can never be complete. Its files have then been deleted
     */
    public void complete(@Nullable RangeStarts ranges, RandomGenerator random) {
        try {
            requireGoingOn();
            archive.notes().passOnLostWrites(chain, id());
            archive.publisher(spec(ranges != null ? ranges : archive.rangesOf(chain)), false)
                    .mergedFrom(chain.backups().getFirst())
                    .publish(this::forEachPiece, random);
        } catch (ArchiveException failure) {
            if (!isListed()) {
                if (failure instanceof BackupRejected) {
                    merges.clearUp(plan);
                }
                throw failure;
            }
        }
        merges.clearUp(plan);
    }

    boolean isListed() {
        return merges.isListed(id(), asOf());
    }

    MergePlan plan() {
        return plan;
    }

    private void storeReceipt(int slice, List<Piece> pieces) {
        merges.sealed.putIfAbsent(receiptOf(slice), new Receipt(pieces), Layout.folderOf(id()));
        if (!merges.isMarked(id())) {
            // Whoever ended the merge may have cleared up before these files came.
            merges.deleteFiles(id());
            throw ended();
        }
    }

    private void requireGoingOn() {
        if (!merges.isMarked(id())) {
            throw ended();
        }
    }

    private ArchiveException ended() {
        return new ArchiveException("merge " + id() + " was completed or deleted by another process", true, null);
    }

    private void forEachPiece(Consumer<Piece> action) {
        Parallel<Receipt> reads = new Parallel<>(
                merges.destination.concurrentReads(),
                receipt -> receipt.pieces().forEach(action));
        IntStream.range(0, slices())
                .mapToObj(this::receiptOf)
                .forEach(name -> reads.submit(() -> {
                    Receipt receipt = Downloads.present(name, () -> merges.sealed.readIfSound(name, Receipt.class));
                    if (receipt == null) {
                        throw new BackupRejected(name + " is missing or damaged. Run the merge again");
                    }
                    return receipt;
                }));
        reads.awaitAll();
    }

    /** What a full that the cluster exported at that time would say. */
    private BackupSpec spec(RangeStarts ranges) {
        Keyring keys = merges.keys;
        Manifest last = chain.backups().getLast();
        List<RunningRestore> restores = last.restoresRunning().stream()
                .filter(note -> note.first() == 0 || (note.first() <= asOf() && asOf() <= note.last()))
                .map(note -> note.upTo(asOf()))
                .map(note -> note.open(last.id(), keys.keyOf(last)))
                .toList();
        Configuration configuration = requireNonNull(archive.configurationOf(chain))
                .withRanges(ranges)
                // No merge begins at a moment that may be from before its cluster.
                .withSoundPast(true);
        return new BackupSpec(id(), plan.clusterId(), Kind.FULL, 0, asOf(), restores, configuration);
    }

    private String receiptOf(int slice) {
        return Layout.folderOf(id()) + "/" + RECEIPT + slice;
    }
}
