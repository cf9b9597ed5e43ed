package io.stillframe.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What waits for a held key must leave room for what frees it. */
class BacklogsTest {
    private static final Key KEY = Key.of("k");
    private static final TryId TRY = new TryId(1, 1);
    private static final Request GET = new Request.Get(List.of(KEY), Request.LATEST);
    private static final Request PREPARE =
            new Request.Prepare(TRY, KEY, new Write(List.of(), List.of(Step.delete(KEY)), false), true, 0);
    private static final Request OUTCOME = new Request.Resolve(TRY, 1, Span.ALL, List.of(KEY));

    private final Backlogs backlogs = new Backlogs(new NodeMemory(64 << 20));

    @Test
    void anOutcomeGetsPastWaitingReadsAndWrites() {
        fillWith(GET, PREPARE);

        assertThat(admits(OUTCOME)).isTrue();
    }

    @Test
    void anInquiryAlsoGetsPastOutcomesThatWaitForTheirSums() {
        fillWith(GET, PREPARE, OUTCOME);

        assertThat(admits(new Request.Inquire(TRY, KEY))).isTrue();
    }

    @Test
    void anOverloadedClusterCanBePausedAndOpened() {
        fillWith(GET, PREPARE, OUTCOME);

        assertThat(admits(new Request.Fence(1, Span.ALL))).isTrue();
        assertThat(admits(new Request.Unfence(1, Span.ALL, 0))).isTrue();
    }

    private void fillWith(Request... requests) {
        for (Request request : requests) {
            for (int admitted = 0; admits(request); admitted++) {
                assertThat(admitted).isLessThan(10_000);
            }
        }
    }

    /** Each request comes on a connection of its own. */
    private boolean admits(Request request) {
        int size = Validation.check(request);
        Backlogs.Parts parts = backlogs.new Parts();
        return parts.tryAdmit(request, parts.of(request, size), Backlogs.footprint(request, size)) != null;
    }
}
