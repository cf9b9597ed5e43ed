package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A parcel takes effect once, and only in the range and behind the fence that it was made for. */
class IngestTest {
    private static final long JOB = 9;
    private static final Key KEY = Key.of("r1");
    private static final Span SPAN = Span.ofPrefix(Key.of("r"));

    private final TestCluster cluster = new TestCluster();
    private Waybill waybill;
    private Parcel parcel;

    @BeforeEach
    void deliverToEveryMember() {
        cluster.ask(new Request.Fence(JOB, SPAN));
        deliver("r1", 1, 2, 3);
    }

    private void deliver(String key, int... nodes) {
        long generation = cluster.node(1).ranges.route(KEY).range().generation();
        waybill = new Waybill(Parcel.newId(cluster.simulator.random()), JOB, KEY, generation);
        VersionView row = new VersionView();
        row.setKey((key + "x").getBytes(UTF_8), 0, 2);
        row.setRest(0, 2, 1, Version.NEVER);
        ParcelWriter writer = postOf(1).newWriter(waybill);
        writer.add(row);
        parcel = writer.finish();
        ByteBuffer file = writer.takePart();
        IntStream.of(nodes).forEach(node -> cluster.await(postOf(node).receive(waybill, 0, file, true)));
    }

    @Test
    void noLeaderIngestsAParcelAgain() {
        ingestAt(1);
        assertThatThrownBy(() -> ingestAt(1)).hasMessageContaining("cannot use the parcel");
        cluster.moveLease("", 2);
        assertThatThrownBy(() -> ingestAt(2)).hasMessageContaining("cannot use the parcel");

        lift(JOB);
        assertThat(cluster.get("r1")).isEqualTo("x");
    }

    @Test
    void aParcelThatIsLoggedJustAfterACancelHasNoEffect() {
        cluster.send(cluster.node(1), new Request.Fence(-JOB, SPAN));
        assertThatThrownBy(() -> ingestAt(1)).hasMessageContaining("cannot confirm the parcel");

        lift(-JOB);
        assertThat(cluster.get("r1")).isNull();
    }

    @Test
    void aMemberThatNeverGotTheParcelIsNotAskedForIt() {
        cluster.change("", new RangeChange.AddReplica(4));
        assertThatThrownBy(() -> ingestAt(1)).hasMessageContaining("cannot use the parcel");
    }

    @Test
    void aVoterIsLeftOutOnlyWhileAMajorityHasEveryParcelOfAClosedRange() {
        deliver("r1", 1, 2);
        assertThatThrownBy(() -> ingestAt(1, 3), "clients may write other keys of the range")
                .hasCauseInstanceOf(StillframeException.class);
        cluster.ask(new Request.Fence(JOB, Span.ALL));
        deliver("r2", 1, 3);
        Waybill secondWaybill = waybill;
        Parcel second = parcel;
        deliver("r1", 1, 2);
        cluster.cutOff(3);

        ingestAt(1, 3);

        waybill = secondWaybill;
        parcel = second;
        assertThatThrownBy(() -> ingestAt(1, 2), "only the leader would have both")
                .hasCauseInstanceOf(StillframeException.class);
    }

    @Test
    void aVoterThatLacksAParcelKeepsItsKeysUntilACopyIsOffered() {
        cluster.put("a", "kept");
        cluster.ask(new Request.Fence(JOB, Span.ALL));
        deliver("r1", 1, 2);
        cluster.lose((_, message) -> message instanceof PeerMessage.CopyOffer);
        ingestAt(1, 3);
        cluster.run(2_000);

        Store store = cluster.node(3).store;
        assertThat(store.latest(Key.of("a")).value()).asString().isEqualTo("kept");
        assertThat(store.latest(Key.of("r1")).value()).isNull();
        cluster.heal();
        cluster.await("a copy", () -> store.latest(Key.of("r1")).value() != null);
    }

    private ParcelPost postOf(int node) {
        return cluster.node(node).ranges.parcelPost();
    }

    private void ingestAt(int node, Integer... absent) {
        cluster.await(postOf(node).ingest(waybill, parcel, List.of(absent)));
    }

    private void lift(long job) {
        cluster.ask(new Request.Unfence(job, SPAN, cluster.leader("r1").ranges.now()));
    }
}
