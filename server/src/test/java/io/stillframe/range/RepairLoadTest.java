package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.RepairPort.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair on node 3 adds a backup's versions to a survivor, for a new range from "m" to "w". */
class RepairLoadTest {
    private static final long RANGE = 2;
    private static final RangeDescriptor HEIR =
            new RangeDescriptor(100, 1_000_000, new Span(Key.of("m"), Key.of("w")), List.of(3), List.of(), false);

    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitThatTheSurvivorAppliesAfterAnInterruptedLoadHasNoneOfItsRows(boolean crashes) {
        cluster.put("n", "own");
        interrupt(load("n", "o"), crashes);

        cluster.change("a", cluster.splitAt("m"));
        cluster.run(5000);
        if (!cluster.node(3).ranges.integrity().damage().needs().toCopy().isEmpty()) {
            cluster.node(3).ranges.discardData(RANGE);
        }
        cluster.put("p", "later");
        cluster.run(20_000);
        cluster.moveLease("n", 3);

        assertThat(Stream.of("n", "o").map(cluster::get)).containsExactly("own", null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairWithoutTheBackupKeepsNoRowOfAnInterruptedLoadAndAllOfTheSurvivors(boolean crashes) {
        List<Long> history = IntStream.range(0, 12)
                .mapToObj(i -> cluster.put("o", "x".repeat(500_000 + i)))
                .toList();
        Stream.of("n", "p", "q").forEach(key -> cluster.put(key, "own"));
        loseTheOthers();
        interrupt(load("n", "o", "oo", "q"), crashes);

        Founded founded = found(buildOnSurvivor().orElseThrow(), Saved.NOTHING);

        assertThat(Stream.of("n", "oo", "p", "q").map(cluster::get)).containsExactly("own", null, "own", "own");
        assertThat(cluster.get("o").length()).isEqualTo(500_011);
        for (int i = 0; i < history.size(); i++) {
            Response.Values then = (Response.Values) cluster.ask(new Request.Get(List.of(Key.of("o")), history.get(i)));
            assertThat(then.versions().getFirst().value().length).isEqualTo(500_000 + i);
        }
        assertThat(founded.fromBackup()).isFalse();
    }

    @Test
    void aSurvivorIsNotUsedOnceTheValuesThatALoadReplacedMayHaveBeenCollected() {
        cluster.put("n", "own");
        loseTheOthers();
        Site site = load("n");
        cluster.node(3).store.raiseGcThreshold(cluster.node(3).ranges.now());
        interrupt(site, false);

        assertThat(buildOnSurvivor()).isEmpty();
    }

    @Test
    void anIncrementThatIsQueuedOutsideTheNewRangeIsNotStored() {
        queueIncrements();

        found(load("o"), new Saved(0, cluster.node(3).ranges.now(), List.of()));

        assertThat(cluster.get("n")).isEqualTo("1");
        assertThat(cluster.node(3).store.latest(Key.of("a")).isLive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueuedIncrementDoesNotBringBackAKeyThatALaterFullLacks(boolean anotherKeyDiffers) {
        queueIncrements();
        Site site = buildOnSurvivor().orElseThrow();
        long start = cluster.node(3).ranges.now();
        List<Version> rows = anotherKeyDiffers ? List.of(new Version(Key.of("o"), start, new byte[1])) : List.of();

        cluster.await(site.compare(new RepairPort.Base(HEIR.span(), rows, start, site.sealedAt())));
        Founded founded =
                found(site, new Saved(start, start, List.of(), site.sealedAt(), RepairPort.RestoredRows.AS_FOUND));

        assertThat(founded.traces()).extracting(RepairPort.Trace::kind).containsOnly(RepairPort.Trace.Kind.DOUBTFUL);
        assertThat(cluster.get("n")).isNull();
    }

    /** Node 3 is left alone, with an increment of "a" and one of "n" that wait behind an undecided try. */
    private void queueIncrements() {
        cluster.change("w", cluster.splitAt("w"));
        cluster.change("y", cluster.splitAt("y"));
        cluster.delayRequests(request -> request.routingKey().equals(Key.of("y")));
        List<Step> steps = Stream.of("a", "n", "w", "y")
                .<Step>map(key -> new Step.Increment(Key.of(key), 30))
                .toList();
        Write undecided = new Write(List.of(), steps, false).withAnchor(Key.of("w"));
        TestNode anchor = cluster.leader("w");
        cluster.send(anchor, new Request.Attempt(8, 1, 0, anchor.ranges.now(), 0, new long[0], undecided));
        cluster.run(100);
        cluster.delayRequests(_ -> true);
        Stream.of("a", "n")
                .forEach(key -> cluster.send(cluster.node(1), cluster.attempt(new Step.Increment(Key.of(key), 1))));
        loseTheOthers();
    }

    @Test
    void aLargeTailWaitsInTheStoreAndCountsIfTheBackupsAgree() {
        List<Version> tail = logLargeTail();
        Site site = buildOnSurvivor().orElseThrow();
        assertThat(cluster.node(3).store.latest(Key.of("n")).timestamp())
                .isEqualTo(tail.getLast().timestamp());

        foundWith(site, tail.subList(0, 40), tail.get(39).timestamp());

        assertThat(cluster.get("n").length()).isEqualTo(500_080);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeTailIsTakenOutAgainIfTheBackupsLackOneOfItsVersions(boolean haveAnotherInstead) {
        List<Version> tail = logLargeTail();
        long through = tail.get(39).timestamp();
        List<Version> saved = new ArrayList<>(tail.subList(0, 39));
        if (haveAnotherInstead) {
            saved.add(new Version(Key.of("o"), through, new byte[1]));
        }

        foundWith(buildOnSurvivor().orElseThrow(), saved, through);

        assertThat(cluster.get("n").length()).isEqualTo(500_039);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeTailCountsAcrossAGapOnlyIfItLeadsToTheFullsState(boolean agrees) {
        List<Version> tail = logLargeTail();
        Site site = buildOnSurvivor().orElseThrow();
        long start = tail.get(29).timestamp();
        long through = tail.get(39).timestamp();
        List<Version> rows =
                agrees ? List.of(tail.get(29)) : List.of(tail.get(29), new Version(Key.of("o"), start, new byte[1]));
        RepairPort.Base base = new RepairPort.Base(HEIR.span(), rows, start, site.sealedAt());

        cluster.await(site.rehearse(base));
        cluster.await(site.rehearse(tail.subList(30, 40), start));
        cluster.await(site.endRehearsal(through));
        cluster.await(site.compare(base));
        cluster.await(site.add(tail.subList(30, 40), start));
        found(site, new Saved(start, through, List.of(), base.keptThrough(), RepairPort.RestoredRows.AS_FOUND));

        assertThat(cluster.get("n").length()).isEqualTo(agrees ? 500_080 : 500_040);
        assertThat(cluster.get("o") == null).isEqualTo(agrees);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAShortOneWithItsWritesAfterTheFull(boolean agrees) {
        Stream.of("n", "o", "p").forEach(key -> cluster.put(key, "stored"));
        cluster.run(100);
        buildOnSurvivor();
        cluster.put("n", "replaced");
        cluster.put("n", "in the full");
        cluster.ask(cluster.attempt(Step.delete(Key.of("o"))));
        long start = cluster.put("a", "beside");
        List<Version> rows = Stream.of("n", "p")
                .limit(agrees ? 2 : 1)
                .map(key -> cluster.node(1).store.latest(Key.of(key)))
                .toList();
        cluster.put("q", "later");
        loseTheOthers();
        cluster.node(3).store.flush();
        cluster.restart(3);
        cluster.run(3000);
        Site site = buildOnSurvivor().orElseThrow();
        assertThat(site.sealedAt()).isLessThan(rows.getFirst().timestamp());

        cluster.await(site.compare(new RepairPort.Base(HEIR.span(), rows, start, site.sealedAt())));
        found(site, new Saved(start, start, List.of(), site.sealedAt(), RepairPort.RestoredRows.AS_FOUND));

        assertThat(Stream.of("n", "o", "p", "q").map(cluster::get))
                .containsExactly("in the full", null, agrees ? "stored" : null, agrees ? "later" : null);
    }

    @Test
    void everyKeyThatAFullLacksIsDeletedHoweverManyThereAre() {
        List<String> keys = IntStream.range(0, 30).mapToObj(i -> "n" + i).toList();
        keys.forEach(key -> cluster.put(key, "x".repeat(100_000)));
        loseTheOthers();
        Site site = buildOnSurvivor().orElseThrow();
        long start = cluster.node(3).ranges.now();
        Version kept = cluster.node(3).store.latest(Key.of("n27"));

        cluster.await(site.compare(new RepairPort.Base(HEIR.span(), List.of(kept), start, site.sealedAt())));
        found(site, new Saved(start, start, List.of(), site.sealedAt(), RepairPort.RestoredRows.AS_FOUND));

        assertThat(keys.stream().filter(key -> cluster.get(key) != null)).containsExactly("n27");
    }

    @Test
    void aSurvivorThatHasAppliedWhatAFullDeniesIsNotBuiltOn() {
        Version inFull = new Version(Key.of("n"), cluster.put("n", "first"), "first".getBytes(UTF_8));
        cluster.put("n", "second");
        loseTheOthers();
        Site site = buildOnSurvivor().orElseThrow();
        RepairPort.Base base = new RepairPort.Base(
                HEIR.span(), List.of(inFull), cluster.node(3).ranges.now(), site.sealedAt());

        assertThatThrownBy(() -> cluster.await(site.compare(base))).hasMessageContaining("differs from the full");
    }

    private void foundWith(Site site, List<Version> saved, long through) {
        assertThat(site.needsRehearsal()).isTrue();
        cluster.await(site.rehearse(saved, 0));
        cluster.await(site.endRehearsal(through));
        cluster.await(site.add(saved, 0));
        found(site, new Saved(0, through, List.of()));
    }

    @Test
    void aTailThatFitsNeitherTheHeapNorAStoreThatCanTakeItBackIsRefused() {
        logLargeTail();
        cluster.node(3).process.setHeapBytes(256 << 20);
        cluster.node(3).store.raiseGcThreshold(cluster.node(3).ranges.now());

        assertThatThrownBy(this::buildOnSurvivor).hasMessageContaining("larger heap");
    }

    /** Node 3 logs 40 MB of versions in 80 small entries, and does not hear that they were committed. Gives the versions. */
    private List<Version> logLargeTail() {
        cluster.put("n", "x".repeat(500_000));
        cluster.run(100);
        buildOnSurvivor();
        List<Version> tail = new ArrayList<>();
        for (int i = 0; i < 80; i++) {
            cluster.ask(cluster.attempt(new Step.Append(Key.of("n"), new byte[] {'y'})));
            tail.add(cluster.node(1).store.latest(Key.of("n")));
        }
        loseTheOthers();
        cluster.node(3).store.flush();
        cluster.restart(3);
        cluster.run(3000);
        return tail;
    }

    private void loseTheOthers() {
        cluster.run(100);
        cluster.cutOff(1);
        cluster.cutOff(2);
    }

    private Site load(String... keys) {
        cluster.run(100);
        Site site = buildOnSurvivor().orElseThrow();
        long now = cluster.node(3).ranges.now();
        cluster.await(site.add(
                Stream.of(keys)
                        .map(key -> new Version(Key.of(key), now, "saved".getBytes(UTF_8)))
                        .toList(),
                0));
        return site;
    }

    private void interrupt(Site site, boolean crashes) {
        cluster.node(3).store.flush();
        if (crashes) {
            cluster.restart(3);
        } else {
            site.abandon();
        }
        cluster.run(3000);
    }

    private Optional<Site> buildOnSurvivor() {
        return cluster.await(cluster.node(3).ranges.repairs().buildOn(RANGE, List.of(HEIR)));
    }

    private Founded found(Site site, Saved saved) {
        CompletableFuture<Founded> founded = site.found(saved, RepairPort.Past.NONE);
        cluster.simulator.await("the new range", Duration.ofMinutes(1), founded::isDone);
        return founded.join();
    }
}
