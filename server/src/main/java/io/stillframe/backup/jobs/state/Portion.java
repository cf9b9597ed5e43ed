package io.stillframe.backup.jobs.state;

import io.stillframe.archive.format.RunningRestore;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Some keys, and which of their versions a job reads: none, if the selection is null. A restore's rows count only once
 * it has ended. So a job whose time falls inside it stops short of them, and the incremental that starts there takes
 * them in, however early they were loaded. A replacement also deletes, so that incremental takes all of its versions.
 */
public record Portion(Span span, @Nullable Selection selection) {

    /** Portions that tile the keyspace, in order. */
    public static List<Portion> of(Selection wanted, List<RunningRestore> restores) {
        NavigableSet<Key> starts = new TreeSet<>(List.of(Key.EMPTY));
        for (RunningRestore restore : restores) {
            if (restore.window().contains(wanted.from()) || restore.window().contains(wanted.to())) {
                starts.add(restore.span().start());
                starts.add(restore.span().end());
            }
        }
        List<Portion> portions = new ArrayList<>();
        for (Key start : starts) {
            Key next = starts.higher(start);
            Span span = new Span(start, next == null ? Key.EMPTY : next);
            portions.add(new Portion(span, selectionAt(start, wanted, restores)));
        }
        return portions;
    }

    /**
     * A state is read from before a running rollback, but its deadlines count at its own time. Gives that time, or 0 if the
     * selection says all.
     */
    public static long expiredBy(Selection wanted, Selection read) {
        boolean isState = wanted.equals(Selection.stateAt(wanted.to()));
        return isState && read.to() < wanted.to() ? wanted.to() : 0;
    }

    private static @Nullable Selection selectionAt(Key key, Selection wanted, List<RunningRestore> restores) {
        long from = wanted.from();
        long to = wanted.to();
        boolean withBase = wanted.withBase();
        for (RunningRestore restore :
                restores.stream().filter(each -> each.span().contains(key)).toList()) {
            long before = restore.window().first() - 1;
            if (restore.window().contains(wanted.to())) {
                to = before;
            }
            if (restore.window().contains(wanted.from())) {
                from = restore.replaces() ? before : from;
                withBase |= !restore.replaces();
            }
        }
        return to < from || (to == from && !withBase) ? null : new Selection(from, to, withBase);
    }
}
