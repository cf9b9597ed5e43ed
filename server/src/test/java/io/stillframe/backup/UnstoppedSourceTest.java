package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.RecoveryCalls;
import org.junit.jupiter.api.Test;

/** A source learns of its successor only from a claim that it reads in the collection. */
class UnstoppedSourceTest extends FailoverFixture {
    private static final String SERVES_ON = "the former source serves";

    @Test
    void aSourceThatCannotReadTheCollectionStops() {
        MemoryDestination ofSource = destination.withoutFaults();
        cluster.nodes.forEach(node -> node.destinations = _ -> ofSource);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        pass(30);
        ofSource.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });

        next.call(new RecoveryCalls.DeclareSuccessor(false));
        KnownIssue.expectedToFail(SERVES_ON, this::assertStops);

        ofSource.beforeEachCall(MemoryDestination.Fault.NONE);
        assertStops();
    }

    @Test
    void aSourceWhoseBackupsAreTakenOverStops() {
        takeOver(next);
        KnownIssue.expectedToFail(SERVES_ON, this::assertStops);

        next.call(new RecoveryCalls.DeclareSuccessor(false));
        assertStops();
    }

    private void assertStops() {
        pass(60);
        assertThat(serves(cluster)).as(SERVES_ON).isFalse();
    }
}
