package io.stillframe.backup.tasks;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Those who do one schedule's tasks during a term: its collection's live workers or, if it has none, the live nodes. */
public final class Crew {
    private final Term term;
    private @Nullable Workers workers;
    private Location location;

    public Crew(Term term, Location location) {
        this.term = term;
        this.location = location;
    }

    /**
     * If it is to use workers, it shares them with the others of its collection, and has nobody until one of them has
     * {@linkplain #exchangeIfDue looked}.
     */
    public void useWorkers(boolean use, Collection<Crew> others) {
        if (!use) {
            close();
            workers = null;
        } else if (workers == null) {
            workers = others.stream()
                    .filter(other -> other.location.isSameCollection(location))
                    .flatMap(other -> Stream.ofNullable(other.workers))
                    .findFirst()
                    .orElseGet(() -> new Workers(term, location));
            workers.join();
        }
    }

    public Location location() {
        return location;
    }

    public void moveTo(Location next) {
        location = next;
    }

    public int liveWorkers() {
        return workers == null ? 0 : workers.liveWorkers();
    }

    public List<String> troubles() {
        return workers == null ? List.of() : workers.troubles();
    }

    /** Writes the workers' orders and reads their reports. Call it several times a second. */
    public void exchangeIfDue() {
        if (workers != null) {
            workers.exchangeIfDue(location);
        }
    }

    public void close() {
        if (workers != null) {
            workers.leave();
        }
    }

    List<TaskRunner> runners() {
        if (workers != null && !workers.areKnown()) {
            return List.of();
        }
        List<TaskRunner> live = workers == null ? List.of() : workers.runners();
        return !live.isEmpty() ? live : liveNodes();
    }

    List<TaskRunner> liveNodes() {
        return term.leader().nodes().stream()
                .filter(NodeStatus::live)
                .<TaskRunner>map(node -> new NodeHand(term, node.id(), location))
                .toList();
    }

    Term term() {
        return term;
    }
}
