package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 7 survives with the first twenty keys, and no incremental leads from what it has stored to the newest full. */
@Execution(ExecutionMode.CONCURRENT)
class GapInRepairTest extends RepairFixture {
    private final List<Long> readable = new ArrayList<>();

    @BeforeEach
    void formCluster() {
        form(7);
        cluster.completed(cluster.startFull());
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void theHistoryOnBothSidesOfTheGapIsKept(boolean incrementalBefore, boolean incrementalAfter) {
        readable.addAll(List.of(change(), change()));
        cluster.write(List.of(key(19)), 10);
        // It then stores that these are committed.
        pass(90);
        node(7).cutPower();
        if (incrementalBefore) {
            readable.addAll(List.of(change(), change()));
            cluster.completed(cluster.startIncremental());
        }
        long inTheGap = change();
        cluster.write(List.of(key(19)), -1);
        JobInfo full = cluster.completed(cluster.startFull());
        readable.add(full.asOf());
        if (incrementalAfter) {
            readable.addAll(List.of(change(), change()));
            cluster.completed(cluster.startIncremental());
        }

        RepairedSpan span = repairOnNode7();

        assertThat(span.historyFrom()).isEqualTo(full.asOf());
        assertThatThrownBy(() -> stateAt(inTheGap)).matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD);
        assertThatAllIsExact();
    }

    /** Writes and deletes some of the keys, and gives a time after that. */
    private long change() {
        for (int i = 0; i < 12; i++) {
            cluster.write(
                    List.of(key(simulator.random().nextInt(19))),
                    simulator.random().nextInt(3) == 0 ? -1 : 10);
        }
        return cluster.await(cluster.client::now);
    }

    private RepairedSpan repairOnNode7() {
        destroy(5, 6);
        node(7).start();
        pass(5);
        RepairReport report = repair(new RepairRanges(lost, URI, null, false, false, true, false));
        assertThat(report.notes()).anyMatch(note -> note.contains("cannot be read there"));
        RepairedSpan span = spanOfFirstKey(report);
        assertThat(span.source()).isEqualTo(Source.BOTH);
        return span;
    }

    private void assertThatAllIsExact() {
        Span rebuilt = Span.ALL.withEnd(key(20));
        for (long moment : readable) {
            assertThat(stateAt(moment))
                    .isEqualTo(cluster.acknowledged.stateAt(moment).stream()
                            .filter(row -> rebuilt.contains(row.key()))
                            .toList());
        }
        assertThat(cluster.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
        change();
        cluster.completed(cluster.startIncremental());
        assertThat(saved()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    private List<Version> stateAt(long moment) {
        return cluster.await(() -> cluster.client.scan(Span.ALL.withEnd(key(20)), moment, 100))
                .rows();
    }
}
