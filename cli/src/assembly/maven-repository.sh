#!/bin/sh
# Makes the release's Maven repository: maven-repository.sh RELEASE_FOLDER VERSION.
# Its jars are links into lib/, as copies would add 7 MB.
set -eu
group=$1/maven/io/tidemark
version=$2
cd "$(dirname "$0")/../../.."
rm -rf "$group"
for module in . api wire log consensus store ledger client replica server admin testing/lab; do
  [ "$module" = . ] && artifact=tidemark-parent || artifact=tidemark-${module##*/}
  folder=$group/$artifact/$version
  mkdir -p "$folder"
  cp "$module/pom.xml" "$folder/$artifact-$version.pom"
  [ "$module" = . ] || ln -s "../../../../../lib/$artifact-$version.jar" "$folder/"
done
