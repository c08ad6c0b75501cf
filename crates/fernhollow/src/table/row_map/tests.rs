use super::page::PAGE_BUCKETS;
use super::*;

#[derive(Clone, Copy, FromZeros)]
#[repr(C, packed(8))]
struct TestRow {
    id: u128,
    value: u64,
}

impl KeyedRow for TestRow {
    fn get_id(&self) -> u128 {
        self.id
    }
}

fn build_row(id: u128) -> TestRow {
    TestRow { id, value: !id as u64 }
}

/// Checks that `map` has exactly `ids`, which are even.
fn check_rows(map: &RowMap<TestRow>, ids: &[u128]) {
    assert_eq!(map.row_count, ids.len());
    let mut values = Vec::new();
    map.find_rows(ids, |row| values.push(row.unwrap().value));
    assert!(values.into_iter().eq(ids.iter().map(|id| !*id as u64)));
    assert!(ids.iter().all(|&id| map.find_row(id).unwrap().value == !id as u64));
    let unknown_ids: Vec<_> = ids.iter().map(|id| id + 1).collect();
    map.find_rows(&unknown_ids, |found| assert!(found.is_none()));
}

/// Returns `id_count` even ids whose home in `map` satisfies `predicate`.
fn select_ids(map: &RowMap<TestRow>, id_count: usize, predicate: fn(Home) -> bool) -> Vec<u128> {
    let ids = (0..).step_by(2).filter(|&id| predicate(map.addressing.compute_home(id)));
    ids.take(id_count).collect()
}

#[test]
fn finds_every_row_across_expansions() {
    for shift in [1, 32, 64, 100] {
        let ids: Vec<u128> = (0..100_000).map(|number| number << shift).collect();
        let mut map = RowMap::new().unwrap();
        for (row_count, &id) in ids.iter().enumerate() {
            if row_count % 9_973 == 0 || (row_count < 2_500 && row_count % 31 == 0) {
                check_rows(&map, &ids[..row_count]);
            }
            map.insert_row(&build_row(id));
        }
        check_rows(&map, &ids);
        let overflow_count: usize = map.overflow.values().map(Vec::len).sum();
        assert!(overflow_count < ids.len() / 100, "{overflow_count} rows are not in their page");
    }
}

#[test]
fn rows_with_one_tag_and_home_stay_distinct() {
    let mut map = RowMap::new().unwrap();
    let ids =
        select_ids(&map, 3, |home| (home.page_index, home.bucket_index, home.tag) == (0, 0, 0));
    ids.iter().for_each(|&id| map.insert_row(&build_row(id)));
    check_rows(&map, &ids);
}

#[test]
fn rows_of_a_full_page_overflow_and_survive_its_expansion() {
    let mut map = RowMap::new().unwrap();
    let mut ids = select_ids(&map, 200, |home| (home.page_index, home.bucket_index) == (0, 1));
    ids.iter().for_each(|&id| map.insert_row(&build_row(id)));
    assert_eq!(map.overflow[&0].len(), 200 - PAGE_BUCKETS * BUCKET_ROWS);
    check_rows(&map, &ids);
    for id in (1..5_000).map(|number| number << 64) {
        map.insert_row(&build_row(id));
        ids.push(id);
    }
    check_rows(&map, &ids);
}

#[test]
fn loaded_table_finds_its_rows_and_grows() {
    for row_count in [0, 1, 200, 449, 10_500, 60_000] {
        let mut map = RowMap::new().unwrap();
        // In a table that keeps its initial size, these ids overflow their page.
        let ids = select_ids(&map, row_count + 1_000, |home| home.page_index == 0);
        let rows: Vec<_> = ids.iter().map(|&id| build_row(id)).collect();
        let loader = map.begin_load(row_count).unwrap();
        std::thread::scope(|scope| {
            for rows in rows[..row_count].chunks(10_000) {
                scope.spawn(|| loader.insert_rows(rows.iter().copied(), &mut Default::default()));
            }
        });
        drop(loader);
        check_rows(&map, &ids[..row_count]);
        rows[row_count..].iter().for_each(|row| map.insert_row(row));
        check_rows(&map, &ids);
    }
}
