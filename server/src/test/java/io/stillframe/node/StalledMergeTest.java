package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimFile;
import io.stillframe.storage.Store;
import io.stillframe.wal.WalOptions;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A node that replays its log meets a bad block in a range, which a later entry merges into its sound neighbour. */
class StalledMergeTest {
    private static final Key DAMAGED_KEY = Key.of("z");
    private static final int LOG_BUDGET_BYTES = 1 << 20;

    private final TestCluster cluster = new TestCluster();
    private final TestNode sound = cluster.add("");
    private final TestNode damaged = cluster.add("");
    private final TestNode absent = cluster.add("");
    private boolean blockIsBad;

    /** The third node is down from then on. */
    private void replayIntoTheBadBlock(long leadersLogBudgetBytes) {
        sound.disk = new SimDisk(WalOptions.withBudget(leadersLogBudgetBytes));
        damaged.disk = new SimDisk(WalOptions.withBudget(LOG_BUDGET_BYTES), this::withBadBlock);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"))));
        cluster.put("a", "left");
        cluster.put("z", "right");
        cluster.runFor(Duration.ofSeconds(10));
        damaged.disk.store().flush();
        damaged.stall("flush", Duration.ofHours(1));
        cluster.result(cluster.client().putIfVersion(DAMAGED_KEY, new byte[1], 0));
        cluster.call(new Admin.MergeRanges(Key.of("m")));
        cluster.call(new Admin.MoveLease(DAMAGED_KEY, sound.id()));

        absent.kill();
        damaged.kill();
        damaged.disk.onProcessEnded(false, () -> 0); // It loses all that is unflushed.
        blockIsBad = true;
        damaged.start();
        cluster.runFor(Duration.ofSeconds(30));
    }

    @Test
    void theSoundHalfKeepsItsKeysUntilTheRangeCanSpareIt() {
        replayIntoTheBadBlock(LOG_BUDGET_BYTES);

        assertThat(damaged.node.ranges().route(Key.of("a")).range().span().end())
                .as("the end of a replica that has not been replaced")
                .isEqualTo(Key.of("m"));
        assertThat(damaged.disk.store().latest(Key.of("a")).isLive()).isTrue();
        cluster.put("still", "serving");

        absent.start();
        cluster.eventually(
                "a copy", () -> damaged.disk.store().latest(Key.of("still")).isLive());
        cluster.eventually("a whole range", () -> cluster.status().underReplicatedRanges() == 0);
    }

    @Test
    void theLogOfAStalledReplicaKeepsToItsBudget() {
        replayIntoTheBadBlock(LOG_BUDGET_BYTES);

        assertThat(logBytesAfterWritingTenBudgets()).isLessThan(8 * LOG_BUDGET_BYTES);
    }

    @Test
    void itDoesSoBesideALeaderWithALargerBudget() {
        replayIntoTheBadBlock(8L * LOG_BUDGET_BYTES);

        int bytes = logBytesAfterWritingTenBudgets();

        String reason = "bytes in the log";
        KnownIssue.expectedToFail(reason, () -> assertThat(bytes).as(reason).isLessThan(8 * LOG_BUDGET_BYTES));
    }

    private int logBytesAfterWritingTenBudgets() {
        for (int write = 0; write < 100; write++) {
            cluster.put("a", "v".repeat(LOG_BUDGET_BYTES / 10));
            cluster.runFor(Duration.ofSeconds(2));
        }
        cluster.runFor(Duration.ofMinutes(3));

        return damaged.disk.log.files().values().stream()
                .mapToInt(SimFile::size)
                .sum();
    }

    /** The absent node could still catch up from so long a log, and check the leader. So the leader is not copied. */
    @Test
    void besideALeaderWithAMuchLongerLogItLeavesRoomOnItsDisk() {
        replayIntoTheBadBlock(1L << 30);
        damaged.disk.capacityBytes = 32L * LOG_BUDGET_BYTES;

        for (int write = 0; write < 200; write++) {
            cluster.client().put(Key.of("a"), new byte[LOG_BUDGET_BYTES / 5]);
            cluster.runFor(Duration.ofMillis(300));
            assertThat(damaged.disk.use().nearlyFull()).as("a nearly full disk").isFalse();
        }

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("cannot copy ranges"));
        absent.start();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.put("still", "serving");
    }

    /** The block stays bad until a copy has brought the last write. */
    @SuppressWarnings("unchecked")
    private Store withBadBlock(Store store) {
        DamagedStoreException damage = DamagedStoreException.confined("a bad block", null);
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    blockIsBad = blockIsBad && !store.latest(Key.of("still")).isLive();
                    boolean meetsIt = blockIsBad && arguments != null && DAMAGED_KEY.equals(arguments[0]);
                    return switch (method.getName()) {
                        case "hasDamage" -> blockIsBad;
                        case "damagedAmong" ->
                            ((List<Span>) arguments[0])
                                    .stream()
                                            .filter(span -> blockIsBad && span.contains(DAMAGED_KEY))
                                            .collect(Collectors.toSet());
                        case String name when meetsIt && name.equals("latest") -> throw damage;
                        case String name
                        when meetsIt && name.equals("fetchLatest") -> {
                            ((Consumer<DamagedStoreException>) arguments[2]).accept(damage);
                            yield null;
                        }
                        default -> method.invoke(store, arguments);
                    };
                });
    }
}
