/**
 * The change feed: incremental exports that consumers pull, page by page. Any node puts a page together ({@code
 * ChangeFeed}) from what the ranges' leaseholders read for it ({@code ChangeReader}). State belongs to the jobs' loop.
 *
 * <ul>
 *   <li>All that is known of a consumer is in its cursor, which speaks of keys and times, never of ranges or nodes.
 *   <li>A span's time in the {@code Frontier} rises only once its versions up to there are in a page: they were read from
 *       a sealed replica, or its leaseholder knew that there are none.
 *   <li>That time never lies within a restore of the span, since a restore may yet take its rows back.
 *   <li>{@code Stretch} refuses a consumer that starts inside a break in history, or may have been given lost versions.
 * </ul>
 *
 * See {@code journal/change-feed.md}.
 */
@NullMarked
package io.stillframe.feed;

import org.jspecify.annotations.NullMarked;
