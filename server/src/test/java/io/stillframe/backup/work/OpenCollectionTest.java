package io.stillframe.backup.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.KeySource;
import io.stillframe.sim.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenCollectionTest {
    private final Simulator simulator = new Simulator(1);
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();

    @Test
    void aRefusalClosesItOnlyOnceTheOtherCallsHaveReturned() {
        CollectionThreads threads =
                new CollectionThreads(simulator.newMachine("node").start().newLoop("jobs"), () -> tasks::add);
        Destination destination = (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, method, _) -> {
                    if (method.getName().equals("close")) {
                        events.add("closed");
                    }
                    return null;
                });
        OpenCollection collection = new OpenCollection(
                new Archives(threads, _ -> destination, KeySource.FILES::read), Location.parse("/backups", null));
        collection.run(_ -> {});
        runNewestTasksFirst();

        collection.run(_ -> events.add("slow call"));
        collection.run(_ -> {
            throw ArchiveException.refused("the collection belongs to another cluster");
        });
        runNewestTasksFirst();

        assertThat(events).containsExactly("slow call", "closed");
    }

    private void runNewestTasksFirst() {
        while (!tasks.isEmpty()) {
            tasks.removeLast().run();
            simulator.runFor(Duration.ofSeconds(1));
        }
    }
}
