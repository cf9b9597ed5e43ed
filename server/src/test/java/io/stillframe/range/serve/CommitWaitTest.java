package io.stillframe.range.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.Clocks;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitWaitTest {
    @Test
    void pagesThatWaitForClusterTimeStayWithinTheBudget() {
        Simulator simulator = new Simulator(1);
        MemoryBudget replies = new MemoryBudget("replies", 10 << 20);
        CommitWait wait =
                new CommitWait(simulator.newMachine("node").start().newLoop("range"), Clocks.withoutBounds(), replies);
        Response page = new Response.Rows(List.of(new Version(Key.of("k"), 5, new byte[1 << 20])), null);
        List<ErrorCode> refusals = new ArrayList<>();

        for (int i = 0; i < 30; i++) {
            wait.answerRead(
                    new Request.Scan(Span.ALL, 5, 1, Request.NO_JOB),
                    page,
                    answer -> refusals.add(((Response.Failure) answer).code()));
        }
        assertThat(refusals).hasSize(20).containsOnly(ErrorCode.OVERLOADED);

        simulator.runFor(Duration.ofSeconds(5));
        assertThat(refusals).hasSize(30);
        assertThat(replies.heldBytes()).isZero();
    }
}
