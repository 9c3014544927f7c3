package io.tidemark.server.archive;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/**
 * All the places that a move replaces: those that anybody names as the cluster's archive, and those
 * to which earlier moves have led from there. One that was left out would pass for current.
 */
public final class OldPlaces implements AutoCloseable {
  /** How the move has learned of a place. */
  public enum Lead {
    /** The cluster uses it. */
    IN_USE,
    /** The operator wants it copied. It may be a mere mirror. */
    ASKED_FOR,
    /** The cluster was once meant to use it, and no node that answers does. It may be gone. */
    INTENDED
  }

  /** A place that has an archive of this cluster. */
  record Place(URI url, Archive archive, Lead lead) {}

  private final Heir.Places opener;
  private final URI newUrl;
  private final List<Place> places = new ArrayList<>();
  private final List<String> unmarked = new ArrayList<>();

  public OldPlaces(Heir.Places opener, URI newUrl) {
    this.opener = opener;
    this.newUrl = newUrl;
  }

  /** Adds a place, unless it has been added before. It contacts nothing. */
  public OldPlaces add(URI url, Lead lead) throws IOException {
    if (places.stream().noneMatch(place -> place.url.equals(url))) {
      places.add(new Place(url, opener.open(url), lead));
    }
    return this;
  }

  /** The places that could not be marked as moved, each with the reason. */
  public List<String> unmarked() {
    return List.copyOf(unmarked);
  }

  URI newUrl() {
    return newUrl;
  }

  /**
   * Follows the earlier moves, and returns the places that are there.
   *
   * @param areGivenUp whether even one that is used or asked for may be gone
   */
  List<Place> find(boolean areGivenUp) throws IOException {
    List<Place> found = new ArrayList<>();
    for (int next = 0; next < places.size(); next++) {
      Place place = places.get(next);
      boolean isNeeded = !areGivenUp && place.lead != Lead.INTENDED;
      try {
        if (KeyClaim.holds(place.archive)) {
          for (URI later : Succession.of(place.archive).nextPlaces()) {
            add(later, Lead.INTENDED);
          }
          found.add(place);
        } else if (isNeeded) {
          throw new IOException(
              "the old place %s has no archive of this cluster. Mount it; or if it is gone for good, give --lost"
                  .formatted(place.url));
        } else {
          noteUnmarked(place, new IOException("it is empty, or not mounted"));
        }
      } catch (IOException e) {
        if (isNeeded) {
          throw e;
        }
        noteUnmarked(place, e);
      }
    }
    found.removeIf(place -> place.url.equals(newUrl));
    return found;
  }

  void noteUnmarked(Place place, IOException why) {
    if (!place.url.equals(newUrl)) {
      unmarked.add("%s (%s)".formatted(place.url, ArchiveHealth.reasonOf(why)));
    }
  }

  @Override
  public void close() {
    places.forEach(place -> place.archive.store().close());
  }
}
