package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.inventory.Inventory;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection's changes have one order, which neither a stale writer nor a damaged file can upset. */
class CollectionLogTest {
    private static final EncryptionKey NEXT_KEY = EncryptionKey.parse("2".repeat(64), "the next key");

    private final MemoryDestination destination = new MemoryDestination();
    private final History history = History.random(1, 300, 20);
    private final Random random = new Random(1);

    @Test
    void trimmingListsTheLogOnlyAfterItHasFailed() {
        List<String> listed = new ArrayList<>();
        Destination watched = (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, method, arguments) -> {
                    if (method.getName().equals("listFirst")) {
                        listed.add((String) arguments[0]);
                    }
                    return method.invoke(destination, arguments);
                });
        Archive archive = claimed(destination);
        addFulls(new Archive(watched, History.KEY), 2, 130);

        assertThat(listed).doesNotContain(Layout.LOG);
        KnownIssue.expectedToFail(Layout.CHECKPOINTS, () -> assertThat(listed).doesNotContain(Layout.CHECKPOINTS));
        assertThat(destination.list(Layout.LOG)).hasSizeLessThan(2 * 66);

        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.DELETE && name.startsWith(Layout.LOG)) {
                throw MemoryDestination.outage();
            }
        });
        addFulls(archive, 200, 270);
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        addFulls(archive, 300, 340);
        assertThat(destination.list(Layout.LOG)).hasSizeLessThan(2 * 66);
    }

    @Test
    void trimmingCatchesUpWithMoreEntriesThanOneListingHas() {
        Destination paged = (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals("listFirst")
                                ? destination.list((String) arguments[0]).stream()
                                        .limit(1000)
                                        .toList()
                                : method.invoke(destination, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
        claimed(destination);
        Archive archive = new Archive(paged, History.KEY);
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.DELETE) {
                throw new SetupException("this key may not delete", null);
            }
        });
        addFulls(archive, 1, 1200);
        destination.beforeEachCall(MemoryDestination.Fault.NONE);

        addFulls(archive, 1201, 1340);

        assertThat(destination.list(Layout.LOG).size()).isLessThan(2 * 66);
        assertThat(archive.list()).hasSize(1340);
    }

    @Test
    void aPublisherThatSleepsThroughTrimmingLosesNeitherItsBackupNorAnothers() {
        atEachCall(
                stale -> publish(stale, incremental(100, 200)), other -> addFulls(other, 1, 70), (published, after) -> {
                    assertThat(published).isTrue();
                    assertThat(ids(after)).hasSize(72).contains("inc-100-200");
                });
    }

    @Test
    void aDeleterThatSleepsThroughTrimmingErasesNothingThatIsNeeded() {
        Set<Boolean> outcomes = new HashSet<>();
        atEachCall(
                stale -> stale.deletions().delete(Set.of("full-100"), 1, Runnable::run),
                other -> {
                    tryTo(() -> publish(other, incremental(100, 200)));
                    addFulls(other, 1, 70);
                },
                (deleted, after) -> {
                    outcomes.add(deleted);
                    assertThat(ids(after)).hasSize(deleted ? 70 : 72);
                    assertThat(after.verify(null, Runnable::run).problems()).isEmpty();
                });
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void noBackupOfAFormerOwnerIsListedAfterTheTakeOver() {
        List<List<String>> atTakeOver = new ArrayList<>();
        atEachCall(
                former -> publish(former, incremental(100, 200)),
                other -> {
                    other.ownership().claim("successor", true, random);
                    atTakeOver.add(ids(other));
                },
                (published, after) -> {
                    assertThat(ids(after)).isEqualTo(atTakeOver.getLast());
                    assertThat(ids(after).contains("inc-100-200")).isEqualTo(published);
                });
        assertThat(atTakeOver).contains(List.of("full-100"), List.of("full-100", "inc-100-200"));
    }

    @Test
    void theLogStaysShortAndNoNameIsWrittenTwice() {
        List<String> written = new ArrayList<>();
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT || operation == Operation.PUT_IF_ABSENT) {
                written.add(name);
            }
        });
        Archive archive = claimed(destination);

        addFulls(archive, 1, 290);
        archive.ownership().changeKey(CLUSTER, NEXT_KEY, null, random);
        History.prune(archive, CLUSTER, 200);

        assertThat(written).doesNotHaveDuplicates();
        assertThat(destination.list(Layout.LOG)).hasSizeLessThan(2 * 66);
        assertThat(destination.list(Layout.CHECKPOINTS)).hasSizeBetween(2, 6);
        assertThat(archive.list()).hasSize(91);
    }

    @Test
    void aKeyThatMayNotDeletePublishesAndChangesOwnerAndKey() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.DELETE) {
                throw new SetupException("this key may not delete", null);
            }
        });
        Archive archive = claimed(destination);

        addFulls(archive, 1, 100);
        publish(archive, incremental(100, 200));
        archive.ownership().changeKey(CLUSTER, NEXT_KEY, null, random);
        Archive next = new Archive(destination, NEXT_KEY);
        next.ownership().claim("successor", true, random);

        assertThat(History.restore(next, null)).isEqualTo(history.stateAt(200));
    }

    @Test
    void aFullDiskIsClearedByDeleting() {
        Archive archive = claimed(destination);
        addFulls(archive, 1, 3);
        int room = destination.files().size();
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT_IF_ABSENT && destination.files().size() >= room) {
                throw new ArchiveException("no space left on device", true, null);
            }
        });

        archive.deletions().delete(Set.of("full-1"), 1, Runnable::run);

        assertThat(ids(archive)).containsExactly("full-2", "full-3");
        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneDamagedOrMissingFileCostsNothingAndIsNamed(boolean missing) {
        fillWithEveryKindOfChange();
        List<String> needed = new ArrayList<>(filesIn(Layout.CHECKPOINTS));
        needed.add(filesIn(Layout.LOG).getFirst());
        assertThat(needed).hasSize(3);

        for (String name : needed) {
            MemoryDestination copy = damaged(missing, name);
            Archive archive = new Archive(copy, NEXT_KEY);

            assertThat(archive.verify(null, Runnable::run).problems())
                    .singleElement()
                    .asString()
                    .contains(name + " is", "reindex");
            assertThat(archive.contents().damagedLog()).isNull();
            assertHasEveryChange(archive);
            archive.reindex();
            assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
            assertHasEveryChange(archive);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"the newest entry", "the checkpoint", "everything"})
    void withBothCopiesLostTheManifestsStandInAndTheOwnerMendsTheLog(String lost) {
        fillWithEveryKindOfChange();
        MemoryDestination copy = switch (lost) {
            case "the newest entry" ->
                damaged(false, filesIn(Layout.LOG).subList(0, 2).toArray(String[]::new));
            case "the checkpoint" -> damaged(true, filesIn(Layout.CHECKPOINTS).toArray(String[]::new));
            default -> damaged(true, filesIn(Layout.LOG).toArray(String[]::new));
        };
        Archive archive = new Archive(copy, NEXT_KEY);

        assertThat(archive.contents().damagedLog()).contains("read from its manifests");
        assertThat(archive.verify(null, Runnable::run).problems()).anyMatch(problem -> problem.contains("reindex"));
        assertHasEveryChange(archive);
        assertThatThrownBy(() -> publish(archive, full(250))).isInstanceOf(BackupRejected.class);

        archive.ownership().claim(CLUSTER, true, random);
        publish(archive, incremental(200, 300));

        assertThat(archive.contents().damagedLog()).isNull();
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @Test
    void aLogThatWasPutBackToBeforeATakeOverLetsNobodyWrite() {
        Archive archive = claimed(destination);
        addFulls(archive, 1, 2);
        archive.ownership().claim("successor", true, random);
        filesIn(Layout.LOG).subList(0, 2).forEach(destination.files()::remove);

        assertThatThrownBy(() -> archive.ownership().claim(CLUSTER, false, random))
                .hasMessageContaining("reindex");
        archive.reindex();

        assertThatThrownBy(() -> archive.ownership().claim(CLUSTER, false, random))
                .hasMessageContaining("another cluster, successor");
    }

    @Test
    void aLostManifestHidesNoNewerState() {
        Archive archive = claimed(destination);
        history.backUp(archive, full(100), incremental(100, 200));
        destination.files().remove(Layout.manifestOf("inc-100-200"));

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("inc-100-200", "--as-of");
        assertThat(History.restore(archive, 100L)).isEqualTo(history.stateAt(100));
        assertThat(archive.coverage().parentForIncremental(CLUSTER).id()).isEqualTo("full-100");
        archive.reindex();
        assertThat(archive.contents().damaged()).containsOnlyKeys("inc-100-200");

        archive.deletions().delete(Set.of("inc-100-200"), 1, Runnable::run);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(100));
    }

    @Test
    void aRestoreGoesRoundADamagedManifestOfAnyAge() {
        Archive archive = claimed(destination);
        history.backUp(archive, full(1), incremental(1, 3));
        addFulls(archive, 2, Inventory.CHECKED_MAX + 10);
        destination.files().put(Layout.manifestOf("full-2"), new byte[1]);

        assertThat(archive.chain(2L).ids()).containsExactly("full-1", "inc-1-3");
        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains("full-2");
    }

    @Test
    void timesThatAreForgedInTheLogAreNeitherRestoredNorPruned() {
        Archive archive = claimed(destination);
        history.backUp(archive, full(100), full(200));
        forgeNewestEntry(json -> json.replace("\"as_of\":\"200\"", "\"as_of\":\"50\""));

        assertThatThrownBy(() -> archive.chain(50L)).hasMessageContaining("does not agree with the log");
        assertThat(History.prune(archive, CLUSTER, 150)).isEmpty();
        assertThat(archive.verify(null, Runnable::run).problems()).anyMatch(problem -> problem.contains("full-200"));
    }

    @Test
    void anEntryOfALaterFormatAsksForAnUpgrade() {
        Archive archive = claimed(destination);
        forgeNewestEntry(json -> json.replaceFirst("\"format\":1", "\"format\":2"));

        assertThatThrownBy(archive::list).hasMessageContaining("newer Stillframe");
    }

    /** Pauses the first before each of its calls in turn, while the second runs. The check hears if the first succeeded. */
    private void atEachCall(Consumer<Archive> first, Consumer<Archive> second, BiConsumer<Boolean, Archive> check) {
        history.backUp(claimed(destination), full(100));
        for (int call = 0; ; call++) {
            MemoryDestination files = damaged(true);
            AtomicInteger left = new AtomicInteger(call);
            files.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    second.accept(new Archive(files.withoutFaults(), History.KEY));
                }
            });
            boolean succeeded = tryTo(() -> first.accept(new Archive(files, History.KEY)));
            if (left.get() >= 0) {
                return;
            }
            check.accept(succeeded, new Archive(files.withoutFaults(), History.KEY));
        }
    }

    private void fillWithEveryKindOfChange() {
        Archive archive = claimed(destination);
        addFulls(archive, 61, 100);
        archive.ownership().changeKey(CLUSTER, NEXT_KEY, null, random);
        Archive next = new Archive(destination, NEXT_KEY);
        publish(next, incremental(100, 200));
        next.deletions().delete(Set.of("full-61"), 1, Runnable::run);
        next.ownership().claim("successor", true, random);
    }

    private void assertHasEveryChange(Archive archive) {
        assertThat(ids(archive)).hasSize(40).doesNotContain("full-61");
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(200));
        assertThat(archive.ownership().successorOf(CLUSTER)).contains("successor");
    }

    private MemoryDestination damaged(boolean missing, String... names) {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(destination.files());
        for (String name : names) {
            copy.files().compute(name, (_, _) -> missing ? null : new byte[] {1, 2, 3});
        }
        return copy;
    }

    private void forgeNewestEntry(UnaryOperator<String> edit) {
        for (String name : filesIn(Layout.LOG).subList(0, 2)) {
            String json = CheckedJson.lines(name, destination.files().get(name)).getFirst();
            destination
                    .files()
                    .put(name, CheckedJson.withChecksum(edit.apply(json)).getBytes(UTF_8));
        }
    }

    private List<String> filesIn(String folder) {
        return destination.list(folder).stream()
                .map(name -> folder + "/" + name)
                .toList();
    }

    private Archive claimed(MemoryDestination files) {
        Archive archive = new Archive(files, History.KEY);
        archive.ownership().claim(CLUSTER, false, random);
        return archive;
    }

    private void addFulls(Archive archive, int first, int last) {
        for (int asOf = first; asOf <= last; asOf++) {
            history.backUp(archive, full(asOf));
        }
    }

    private void publish(Archive archive, BackupSpec spec) {
        List<Piece> pieces = history.export(archive, spec.id(), history.heldBy(spec));
        archive.publishInChain(spec, List.of(), pieces, random);
    }

    private static List<String> ids(Archive archive) {
        return archive.list().stream().map(BackupSummary::id).toList();
    }

    private static boolean tryTo(Runnable action) {
        try {
            action.run();
            return true;
        } catch (ArchiveException refusal) {
            assertThat(refusal.isRetryable()).as(refusal.toString()).isFalse();
            return false;
        }
    }
}
