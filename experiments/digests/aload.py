import asyncio, threading, time, vsrlog
loop = asyncio.new_event_loop(); threading.Thread(target=loop.run_forever, daemon=True).start()
def spawn(coro): return asyncio.run_coroutine_threadsafe(coro, loop)
async def _c(path, timeout): return await vsrlog.AsyncClient.connect(path, timeout=timeout)
def connect(path, timeout=30): return spawn(_c(path, timeout)).result()
