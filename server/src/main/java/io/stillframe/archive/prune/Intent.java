package io.stillframe.archive.prune;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.destination.ArchiveException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one deletion has told others of its next batch: readers, by a notice, and its {@link Sanction}. */
final class Intent implements AutoCloseable {
    private final Sanction sanction;
    private final @Nullable Notices notices;
    private Set<String> noticed = Set.of();
    private Notices.@Nullable Notice notice;
    private List<String> announced = List.of();

    /** @param notices null if no reader needs a hold against this deletion */
    Intent(Sanction sanction, @Nullable Notices notices) {
        this.sanction = sanction;
        this.notices = notices;
    }

    Sanction sanction() {
        return sanction;
    }

    /** Whether the batch may go only on a choice that is made after {@link #giveNotice}. */
    boolean lacksNotice(List<String> batch) {
        return notices != null && !noticed.containsAll(batch);
    }

    void giveNotice(List<String> batch) {
        requireNonNull(notices).takeDown(notice);
        notice = notices.post(Notices.Kind.CHOSEN, batch);
        noticed = Set.copyOf(batch);
    }

    /** Once for each batch, however often its entry loses to others. */
    void announce(List<String> batch) {
        if (!batch.equals(announced)) {
            giveUp();
            sanction.announce(batch);
            announced = batch;
        }
    }

    void onEnded(@Nullable RuntimeException failure) {
        List<String> ended = announced;
        announced = List.of();
        if (!ended.isEmpty()) {
            sanction.onEnded(ended, failure);
        }
    }

    @Override
    public void close() {
        giveUp();
        if (notices != null) {
            notices.takeDown(notice);
        }
    }

    private void giveUp() {
        if (!announced.isEmpty()) {
            onEnded(ArchiveException.refused("the collection changed meanwhile, and the choice was made anew"));
        }
    }
}
