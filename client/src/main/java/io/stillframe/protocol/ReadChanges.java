package io.stillframe.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks any node for a page of a span's changes. The node waits for no new ones.
 *
 * @param from where the feed starts, if there is no cursor
 * @param limit the most versions in the page
 * @param patient whether the caller would ask again soon. The node then lets a moment's changes gather between its looks
 */
public record ReadChanges(Span span, long from, @Nullable String cursor, int limit, boolean patient)
        implements Call<ChangePage> {
    /** Ends a cursor whose consumer may hold versions above {@code resolved}. */
    public static final String UNRESOLVED_MARK = ".";

    public ReadChanges {
        Objects.requireNonNull(span, "span");
    }
}
