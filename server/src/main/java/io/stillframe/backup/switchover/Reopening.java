package io.stillframe.backup.switchover;

import io.stillframe.backup.switchover.SwitchoverCalls.DescribeSite;
import io.stillframe.backup.switchover.SwitchoverCalls.Site;
import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The check of {@code reopen} after a switchover. Only the command can make it, since the two clusters never talk. */
public final class Reopening {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private Reopening() {}

    /** Fails if the successor serves, or may be about to. One that does not answer is left to the operator's word. Any thread may call this. */
    public static CompletableFuture<Void> requireShut(ClientEnvironment environment, Loop loop, Successor successor) {
        Link link = new Link(environment, loop, "the successor", successor.addresses());
        return CompletableFuture.allOf()
                .thenComposeAsync(_ -> link.persist(0, new DescribeSite(), PATIENCE), loop)
                .handle((site, failure) -> {
                    link.close();
                    if (failure == null && site.id().equals(successor.clusterId())) {
                        requireShut(site);
                    }
                    return true;
                })
                .thenAccept(_ -> {});
    }

    private static void requireShut(Site successor) {
        if (successor.mayOpen()) {
            throw Switchover.refusal(
                    "nothing was opened, because cluster %s may be about to open. Let the switchover end or, if its command has died, wait ten seconds"
                            .formatted(successor.id()));
        }
        if (successor.standby() == null && successor.closedFor() == null && successor.birth() != null) {
            throw Switchover.refusal(
                    "nothing was opened, because cluster %s serves at %s. Repeat `stillframe switchover` and then switch back or, to give its writes up, stop it first"
                            .formatted(
                                    successor.id(),
                                    String.join(",", successor.self().addresses())));
        }
    }
}
