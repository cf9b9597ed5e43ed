package io.stillframe.range.state;

import io.stillframe.protocol.Span;
import io.stillframe.range.state.Fences.Fence;
import io.stillframe.storage.row.Clearing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Joins the pieces into which splits have cut a fence. See {@code journal/pieces-of-fences.md}. */
final class FencePieces {
    private record Period(long job, long since, long until) {
        static Period of(Fence fence) {
            return new Period(fence.job(), fence.since(), fence.until());
        }
    }

    private FencePieces() {}

    /**
     * Joins those whose bounds no entry's effect depends on, so each replica may do it whenever it likes. The others keep their order: an
     * entry lifts or takes over a job's standing piece as a whole, and a take-back hashes them one by one. A few
     * cost nothing to pass, and stay as they are.
     */
    static List<Fence> joined(List<Fence> pieces) {
        return pieces.size() <= FenceIndex.PASSED_MAX ? pieces : joined(pieces, FencePieces::hasEffectiveBounds);
    }

    /**
     * Only for an entry that every replica applies so. It also drops the standing pieces beneath which the same fence has stood for longer: each
     * round of a standby adds one to a range that has merged.
     */
    static Fences withStandingJoined(Fences fences) {
        List<Fence> pieces = joined(fences.all(), _ -> false);
        FenceIndex index = new FenceIndex(pieces);
        return new Fences(
                pieces.stream().filter(piece -> !isNeedless(piece, index)).toList(), fences.unloaded());
    }

    private static boolean isNeedless(Fence piece, FenceIndex all) {
        if (!hasEffectiveBounds(piece)) {
            return false;
        }
        List<Span> older = all.near(piece.span()).stream()
                .filter(other -> other.job() == piece.job() && other.stands() && other.since() < piece.since())
                .map(Fence::span)
                .toList();
        return union(older).stream().anyMatch(span -> span.contains(piece.span()));
    }

    private static List<Fence> joined(List<Fence> pieces, Predicate<Fence> staysApart) {
        Map<Period, List<Span>> spans = new HashMap<>();
        for (Fence piece : pieces) {
            if (!staysApart.test(piece)) {
                spans.computeIfAbsent(Period.of(piece), _ -> new ArrayList<>()).add(piece.span());
            }
        }
        List<Fence> result = new ArrayList<>();
        for (Fence piece : pieces) {
            List<Span> alike = spans.remove(Period.of(piece));
            if (alike != null) {
                union(alike).forEach(span -> result.add(new Fence(piece.job(), span, piece.since(), piece.until())));
            } else if (staysApart.test(piece)) {
                result.add(piece);
            }
        }
        return List.copyOf(result);
    }

    private static boolean hasEffectiveBounds(Fence piece) {
        return piece.stands() && !piece.isOfCluster();
    }

    /** As few as clear the same versions. */
    static List<Clearing> fewest(List<Clearing> clearings) {
        Map<Long, List<Span>> spans = new TreeMap<>();
        clearings.forEach(one ->
                spans.computeIfAbsent(one.after(), _ -> new ArrayList<>()).add(one.span()));
        List<Clearing> result = new ArrayList<>();
        spans.forEach((after, alike) -> union(alike).forEach(span -> result.add(new Clearing(span, after))));
        return result;
    }

    /** In order, and apart. */
    static List<Span> union(List<Span> spans) {
        List<Span> result = new ArrayList<>();
        for (Span span :
                spans.stream().sorted(Comparator.comparing(Span::start)).toList()) {
            Span last = result.isEmpty() ? null : result.getLast();
            if (last == null || !(last.endsAfter(span.start()) || last.end().equals(span.start()))) {
                result.add(span);
            } else if (last.endsBefore(span)) {
                result.set(result.size() - 1, last.withEnd(span.end()));
            }
        }
        return result;
    }
}
