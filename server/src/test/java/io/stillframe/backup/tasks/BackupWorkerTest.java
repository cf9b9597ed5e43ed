package io.stillframe.backup.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.drill.Trials;
import io.stillframe.protocol.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BackupWorkerTest {
    @Test
    void aReadingDoesNotWaitForAllTheSlicesThatWereOrderedBeforeIt() {
        Archive archive = new Archive(new MemoryDestination(), null);
        Queue<Runnable> steps = new ArrayDeque<>();
        List<Task> ended = new ArrayList<>();
        Trials none = _ -> {
            throw new AssertionError("no drill was ordered");
        };
        BackupWorker worker =
                new BackupWorker("w", archive, none, steps::add, 2, 0, new Random(1), (task, _) -> ended.add(task));
        List<Mailboxes.Order> orders = new ArrayList<>();
        for (int slice = 0; slice < 32; slice++) {
            orders.add(new Mailboxes.Order(slice, new Task.MergeSlice("merged", 1, slice)));
        }
        Task reading = new Task.ReadBack("incremental", Span.ALL);
        orders.add(new Mailboxes.Order(32, reading));
        Mailboxes.of(archive).order("w", orders);

        worker.exchange(0);
        while (!steps.isEmpty()) {
            steps.remove().run();
        }

        assertThat(ended).hasSize(33);
        assertThat(ended.indexOf(reading)).isLessThan(2);
    }
}
